# 4098. The guard tried every hash as a key

Found by a model that tried to break the fixes of the holes, before any release had them. A megabyte of hashes in base 64 took 0.8 s of CPU, 30 times as much as before.

**Cause.** Each had its public key worked out.

**Fix.** In each text it tries the first two, and up to 16 that follow the word `seed`, as in a key file.

**Test.** `TestAKeyFileIsFoundAmongHashesWithoutTryingEach`.

Topic: Importing
