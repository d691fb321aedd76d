# Failures after the new store

The first run of all of `./test` after the manifest and packing (f2eefbd) was on a machine with a load of 50 or more. Two tests failed.

**`TestFlippedBits`** wants `verify` to find a flipped bit in any file of the store. The manifest keeps everything twice, so the bit did no harm, and `verify` said nothing. The test was right:
a disk that flips bits should be reported. `manifest.Check` now compares the halves. It allows for a crash between the two slots' writes. We first allowed for a torn slot too, but that hid
every flip in a record of over 512 bytes, and a torn slot is damaged in any case.

**`TestExpiryThroughDrains`** got 503 `too-slow` for one page of 1,000 claims. On a copy of that node's store the same page took 36 to 48 ms. In the same seconds, drops that usually take 0.2 s took 1.2,
and another test's starts took ten times as long as before. So the machine was probably starved. That is not proved.

CI at 1546ccc then found three scenarios that passed with their rule switched off. Each was made stricter, and passes on seeds 1 to 6 with its rule.

| Rule | Why it passed | Now | Caught, of six seeds |
| --- | --- | --- | --- |
| An inner node beats later than a root | 42 waves without it and 34 with it, against a limit of 42 | 38 | 6 |
| A pull must bring claims | The node was filled some other way after 46 s, against a limit of 60 | 35 s | 3, among them the one that CI uses |
| An uplink at an earlier cut is left | No node lapsed even beneath such a root, probably since receipts | It also checks that none follows one | 6 |

Topic: Reviews and whole-lab checks
