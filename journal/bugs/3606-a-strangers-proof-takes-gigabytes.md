# 3606. A stranger's proof took gigabytes to refuse

Found by a model that tested the unchanged program from outside. `verify` died at 1 GiB on 60 MB of empty records.

**Cause.** Each became a slice before anything was checked.

**Fix.** Each true record and block has a signature, so a file with more than a comma for every 64 bytes is refused before it is decoded. Checking the sum first would not do, since its sender can work that out.

**Test.** `TestAFalseProofIsRefusedInLittleMemory`, which fails without the check.

Topic: Counting
