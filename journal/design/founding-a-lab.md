# Empty disks found no lab, and a loss is one flag

The ten minutes in which founders needed no `found` are superseded by [the operator says what the sites are](the-operator-says-the-sites.md).

## The problem

An empty disk was admitted once it had met every node that it knew, or no lab could ever start. So a lab's first day and the day after it lost every disk looked alike, and were treated alike.

- Reinstalled founders answered 404 as the whole lab ([310](../bugs/310-reinstalled-founders-answer-as-the-whole-lab.md)). A wait of 30 s narrowed that, and a split or a retirement outlasted it.
- An emptied lab exported nothing with exit code 0. To stop that, `flushed` counted lost claims, and guessed from their clocks which arrivals were lost ones coming back. That took seven fields and bred
  [196](../bugs/196-purge-behind-damage.md), 197, [198](../bugs/198-a-claim-dated-ahead-locks-the-export.md), 801, [835](../bugs/835-export-after-total-loss-replaces-the-backup.md) and [852](../bugs/852-one-retry-clears-the-lost-count.md). A count cannot tell which claims are back.

Both infer what only the operator knows. 310 had weighed a founding step and rejected it, because "whoever repeated the installation would repeat it too". That holds only if nothing remembers the first time, and the operator's own machine can.

## The design

| State | Set | Effect | Cleared |
| --- | --- | --- | --- |
| *Lost* | The store is empty, or short of its receipt | Exports carry `Echomem-Lost` | The node is admitted and has been in sync with a disk that is not lost; a finished restore; `found`; `--assume-ready` |
| *Blank* | Lost, and found empty | It is not admitted until it meets a trusted disk | Admission, or the operator |

`found` and the end of a restore vouch for one node. That is then admitted by the usual rule, and the others follow it because it is trusted.

## Options

| Question | Rejected | Why |
| --- | --- | --- |
| How does the authority say it? | A signed record | Records outlast a wipe and go into later bundles, so it would found the lab a second time. With a time limit it would depend on clocks. It signs a challenge of one run of one node instead, which also needs no feature level. |
| What may skip the step? | The prototype's rule: the newest record is under 10 minutes old | Any enrolment or policy opened the window again, in a lab of any age. It is now the *earliest* enrolment, and only for a founder's folder that has never run. |
| How do bundles of 1a5a7f9 behave? | A file that permits founding | They lack it, and their quick scripts would hang. The file, `await-found`, forbids it instead. |
| What refuses a second founding? | The mark beside the key alone | A lab that founded itself has no mark. A node that remembers an epoch of its own refuses too. |
| Does damage stop reads as well? | Yes, as one state | One flipped bit would stop a lab of one (179). Hence two states. |
| Which peer is sound? | Any that is trusted, which needs nothing on the wire | By reading: if all disks are damaged, the first to be admitted is trusted, and would clear the others. A heartbeat now says whether its sender is *lacking*: lost, and in sync only with lost disks. |
| Is a newcomer's empty disk lost? | No, since it never had anything | It would then pass for sound, and clear a damaged lab. |

179 had rejected a flag because any import would clear it, even in the middle of a restore. This one is cleared by a separate call, after the trailer has been checked and no block was refused.

`--moved` now vouches for the copy of a node that stopped cleanly, since [only the operator knows](../bugs/513-moving-a-node-with-one-dead.md) that the node has not run since.

## Cost

- A slow first installation, and a lab that has lost every disk, need one command. Four tests that wiped every disk and waited gained `found --again`. In return a founded lab no longer listens for 30 s at its first start.
- The flag knows less than the count in one case. If two disks of three are wiped, claims that only they held are gone, and the third is sound, so an export to a pipe succeeds. `export FILE` still [keeps the last file](replacing-an-export.md).
- Without `--no-found`, founders that are all reinstalled within the lab's first 10 minutes still begin a second one.
- Any token that may publish can say that a restore has finished, as it could always restore.
- A peer of 1a5a7f9 never says that it is lacking, so until a lab is upgraded its own count is the guard.

`store/lost.go` went from 110 lines to 36, and the writer no longer looks at each claim's clock. `flushed` is 33 bytes shorter, and each release reads the other's.

## Tests

`TestFoundersFromTheirBundlesBeginNoSecondLab`, `TestALabThatStartsLateWaitsToBeFounded`, `TestAWipedLabIsFoundedOnlyAgain`, `TestUpFoundsALabOnlyOnce`, `TestALabThatLostEveryDiskAnswersOnlyOnceItIsRestored`,
`TestDamagedDisksExportOnlyOnceTheyHaveWhatTheyLost` and `TestAMovedNodeKeepsTheLabAnsweringWithAnotherDead`.

Topic: Repair and readiness
