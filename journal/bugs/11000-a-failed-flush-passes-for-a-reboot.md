# 11000 and N4. A failed flush passes for a reboot

A model testing real processes failed one node's flushes for 2 s, with another of the three dead. The lab then refused reads for good (11000).

Each opening of the store ended the lock file's seal to make a new one. If it failed in between, the next opening found the seal broken.
The reverse was known from reading: a start that died between sealing and saving its judgement made a broken seal look whole (N4).

A process now seals once. It leaves a seal of the recorded size alone, and gives any other a different size. So no step changes what the next start concludes. It costs nothing.

`TestASealHasItsRecordedSizeOnlyIfItWasNeverBroken` shows both.

Another model found the same by killing a node within 40 ms of its start (12006). With this fix, 2,720 such starts left it ready.

Topic: The store
