# 237: Respelling made a whole token of one that had passed the guard

**Found by** a model that tested the guards.

**How it showed.** A subject held an agent's token with a soft hyphen in it, as text copied from a wrapped page has. It got 201, and
every node showed the exact token.

**Cause.** The guard read the text as sent. Signing then removed the invisible character.

**Fix.** The guard reads each text both as sent and as respelt. Only checking after respelling would be wrong twice: a verdict is by then in
lower case, and composing can join a token's last letter to an accent after it. Bodies, runs and evidence are never respelt, but are
checked the same way, since a reader sees the whole token there too.

**Test.** `TestATokenInAnyTextIsRefusedAndNotRepeated`, with three invisible characters in five fields. Without the fix all 15 got 201.

**Cost.** Publishing makes one more pass over a claim's text. Its speed was not measured.

Topic: The API, clients and the page
