# 241: A registry's token was taken for a term of programming

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** `Hard-coded npm registry token 'npm_...'`, a "Map key" and a "resource token" were published whole.

**Cause.** The list that spares `CancellationToken` and foreign keys crossed every qualifier with both "token" and "key". A registry key is harmless, and a registry token is not.

**Fix.** Tokens and keys have a list each, without "resource", "metadata" and "continuation". No list can settle "map key", so a term also speaks of a secret when the text has a word that looks random: 12 bytes or more, with two turns from a digit to a letter or to a capital that starts no word.

**Test.** `TestSecretsAreMasked`, whose three new rows came back unmasked.

**Cost.** A message about a foreign key with a generated name is masked. A short, wordlike secret that is called a map key is not.

Topic: The API, clients and the page
