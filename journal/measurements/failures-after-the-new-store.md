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

That run, at a load of up to 200, had four more failures.

- `TestATotalThroughFaults` met the checker's wrong rule that ad1a362 corrects.
- `TestExpiryThroughAllFaults` waited in vain for a horizon while each marking took 15 to 33 s. We put that down to the load.
- `TestMemoryForEachOrphan` counted 2,545 bytes under the race detector, which drops pooled buffers at random, and about 1,200 without. It now runs only without, with the same limits.
- `TestARebuildOnAFullDiskLeavesRoomToCollect` failed 24 times of 24 under the race detector, and none of 192 without. Its bodies are all `x`. By our reading the slow build leaves time to pack them, and then half of the claims take less room than
  the reserve and the probe, so no store could pass. It now runs as it was on a plain log, which is what an upgrade has, and again with random bodies on a log that packs.

Another model read these changes and accepted them. It noted that the log that packs is not made to pack, so only the slow build is sure to. It found one other change too loose: `packsWith`, in the simulation, also excuses a wrong dictionary
and the first root's own plain claims. Neither is mended yet.

CI at 7c4c5b7 failed `TestSearchTakesIDsAsTheyArePasted`: a pasted id opened no claim. By our reading the tests' `visit` could return before the page had heard of the new address, and the page then cleared the search box amid the typing.
It now waits for that event. We did not reproduce the failure.

Topic: Reviews and whole-lab checks
