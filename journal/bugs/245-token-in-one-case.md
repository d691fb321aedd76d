# 245: Some random tokens in a URL's path were published

**Found by** a model that read the fixes, in code that was not yet released.

**How it showed.** Of random tokens of 20 to 32 bytes in one letter case, 1 to 4% were in the claims' bodies.

**Cause.** A word [looked random](241-registry-token-not-masked.md) only with two turns from a digit to a letter or to a stray capital. Chance often gives fewer.

**Fix.** So does a word of 20 or more letters and digits, with both, in one case and with no sign between them. None of 1,600 drawn tokens was then published.

**Test.** `TestALongTokenInOneCaseIsMaskedThoughItHasFewDigits`, which got its three tokens back.

**Cost.** A name such as `pkcs12keystoreloader` is masked too, and its subject changes. Tokens of letters alone, shorter ones, and those with signs or mixed case still need the two turns.

Topic: The API, clients and the page
