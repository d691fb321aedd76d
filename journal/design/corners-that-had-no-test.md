# Corners that had no test

25 bug entries ended with a corner that nobody had run, and two more corners had no entry. A model held each against today's code.
We expected the rebuilds to have removed nearly all. Seven were real, and each now has a test that failed first. The sorting of the others is by reading alone.

## Real, and fixed

| Corner | What the test showed | Fix | Test |
| --- | --- | --- | --- |
| [1580](../bugs/1580-a-forget-deletes-the-last-sound-snapshot.md), a damaged list of keys | A forget deleted the last copy of 20 claims, and the restore called itself whole. | See below. | `backup_unreadable_test.go` |
| [196](../bugs/196-purge-behind-damage.md), left-out claims that the horizon passes | 50 claims that were whole in the log did not return with their ancestor. | They count as stranded, so the manifest lists what they lack. | `TestWhatWasLeftOutComesBackAfterTheHorizonHasPassedIt` |
| [197](../bugs/197-damage-found-by-an-upgrade.md), an interrupted rebuild | A store with no note of its length forgot its damage. | The loss is written down before the index passes it. | `TestDamageThatAnInterruptedRebuildHasPassedIsALoss` |
| [159](../bugs/159-drop-ignored-a-rekeyed-node.md), a lost lab's machine that rejoins under its old key | A later rekeying would make it a newcomer, for which no drop waits. | It announces itself again when it sees a later founding. | `TestAMachineOfALostLabIsCountedOnOnceItRunsInTheNewOne` |
| [1341](../bugs/1341-damage-leaves-an-expired-claim-pending.md), a full node's drain | It was not refused, though it would hand over claims that may have expired. | The exception is gone. Such a node now needs room before it can be drained. | `TestAFullNodeHandsOverNothingThatDamageStranded` |
| `verify` after a kill | 3 pending, for 1. The pool is loaded before the replay, and only a worker removed what that accepted. | The replay removes them. The pool's lists keep their order through that, so a release still reads forwards. | `TestAReplayedClaimIsNotPendingToo` |
| A maker of signature tables that cannot write | It kept the socket, and sent nothing. | It gives the socket up, and takes the next maker's tables. | `TestAMakerThatCannotWriteLeavesTheJobToAnother` |

### The backup

A run left out whatever it could not read, on the guess that the node had it. There are three cases.

- **The claims are sound, and only their list is damaged.** The keys are now worked out from the claims. The run counts them as lacking, and a restore is whole.
- **An older snapshot has them in another pack.** A forget now compares keys, and keeps a snapshot that has the last copy of a claim from after the horizon.
- **Nobody has them.** A run fails if a slice in which nothing can have expired has fewer claims than it had. New claims in that slice can hide this, and then only the damaged file is named.

A second copy of each list would make the third case exact. It would add to every backup and save no claim, so we did not build it. Before the horizon a lost claim looks like an expired one, with any list.

## Gone

| Entries | By what |
| --- | --- |
| 187, 871, 906 | [A drop is final](a-drop-is-final.md): there is no undo, and no wait for one. |
| 193, 801 | [A loss is one flag](founding-a-lab.md), with no count, and [an export replaces only a file that it covers](replacing-an-export.md). |
| 197, damage at the very end of a log of 0.2.0 | The same rule keeps the backup. Nothing can tell that damage from a torn write. |
| 195 and 862, the copy that went with the horizon | [Expiry leaves the pool alone](expiry-leaves-the-pool-alone.md). |
| 645 | [701](../bugs/701-rust-frames-with-two-names.md). |
| 763 | [The node's record of arrivals](arrivals.md). |
| 772, the conversion and `operator new` | [Names from the log alone](names-from-the-log-alone.md). |
| 815 | [A block's key](version-6.md). |
| 909 | [Publishing only what is listed](publishing-only-what-is-listed.md). |

## Limits

The manual had those with no star. It has gained a clause for each of the others, and their behaviour has not changed.

| Entry | Corner | Why it is no bug | Page |
| --- | --- | --- | --- |
| 175* | An imported pending block is not copied again by the node that took it. | An import promises one disk. Its signer's node answers for it, or every holder once that has left. | API |
| 175 | A rekeyed node fetches back what only it had purged. | A purge acts on one node, and that copy may be the last. | Troubleshooting |
| 195* | A holder that slept through a claim's life keeps it pending. | It looks like the last copy of a pending claim. | Guarantees |
| 862 | While its node is away a pending claim has one live copy, and its old parents may go. | The promise is for one lost disk. | Guarantees, counting |
| 1341 | A drain leaves out an old claim whose ancestor is nowhere. | It is lost only if both its disks have failed. | Guarantees |
| 1341 | A stranded retraction stays pending. | Its ancestors never expire, so it truly waits. | Guarantees |
| 387* | A lab that was founded ahead of need meets later revocations. | A revocation covers a key whose signer did not know of it. `restore` names the agent. | Operations |
| 389 | A subject of 0.2.0 with `Cve-` is another finding. | Subjects that differ are two findings. `explain` lists the other, and they can be joined. | Concepts |
| 463* | An excerpt with reports past the 256th counts again. | It shares no run with what was imported. | Importing |
| 466* | Agents that race, with a command for each file, share out the runs. | Two honest agents send the same requests. A pipe and a very long import are dated as they go on purpose. | Importing |
| 467* | The guard misses part of a withheld text that was read elsewhere. | Matching parts would let a reader spell it out. | Agents |
| 480, 760* | A pager that is moved across a split can report that side's state. | The event is true of that side, and says what it covers. A missed page is the worse error. | Operations |
| 772 | gcc's two static `get` are one finding. | [No log tells them apart](what-a-log-cannot-say.md). | Importing |

A second model read this sorting, and counts 466 and 480 as wrong answers by what an earlier manual promised. We know no fix for either that does not miss a witness or a page, so each has a case in `test/open`.

480 also tells of one run in which two pagers lacked a brief fall and rise. Five later runs did not show it, and we did not try again. A node that takes a resolve late has no such fall to tell.

Topic: Tests
