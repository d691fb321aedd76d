# One flush for a 201

## The problem

A 201 waited for two flushes in series on each of its two nodes: the log's, and then that of the manifest's note of how far the log is flushed.
[The second was added](gaps-in-a-log.md#a-tear-or-damage) so that a node would notice if the log's flushed end vanished in a power cut. Such a node would otherwise
help to make a majority that lacks an acknowledged claim ([bug 301](../bugs/301-a-store-knows-what-it-has-lost.md)). It nearly doubled the median 201 on a disk.

## The options

| Option | Why, or why not |
| --- | --- |
| The two flushes side by side | The note could reach the disk first. A log that is short of it is then either a loss or a flush that the cut interrupted, and nothing tells which. Calling it a loss accuses most busy nodes after a lab's power cut. |
| The same, with a copy of the log's new bytes beside the note | Sound: a start puts the bytes back. But it needs two slots, a redo of files that packing may have replaced, and a second thread for each flush. In a trial of flushes alone, two side by side took 494 to 588 µs of CPU, and two in series 461 to 574. Not built. |
| A write-ahead file of fixed size, with the log flushed later | An overwrite took 0.39 to 0.46 ms in that trial, and an append 0.61 to 0.70. But it is a second log, and [zeros ahead of the log](flushing-the-log.md) gained nothing at full size. Not built. |
| **Write the note at once, and flush it within a second** | Only a power cut can take it, and a rule that came later already covers that. |

That rule is the *unproven* disk. After a reboot or a remount any disk may be an old image, so its node answers only once it is in sync with a majority and one more machine, or with all.
A log without its last second is such an image. So the second flush guarded against one case of what the mesh now assumes anyway.

## Where the note is still flushed first

| Case | Why |
| --- | --- |
| No other machine has a permanent node that has joined | No peer can make up for the image. |
| `never_rolled_back` | A reboot then raises no doubt. |
| The pool has grown | Pending claims do not spread, and only the note has a node ask for them back. |
| A 202 on its own node, an import, a restore, a commit of the index | There is no second copy, or nobody is in a hurry. |

## What it gives up

Before, two nodes that both lost their logs' flushed ends in one power cut both knew it. Now they are two machines that were rolled back, which the guarantees already list as a limit.
Damage that has any shape but a torn write's is still seen at once. An operator who sets `never_rolled_back` only after the cut vouches for that last second too.

## What it gains

These runs had all nodes on one host, which [has since lost the gain](#tested-from-outside). They stand for a lab on several machines.

`echomem load --nodes 8 --duration 10s --burst 1 --text mix --reads 0` on one ext4 disk, in turn, on 32 cores. That disk's speed wandered, and in the first run its host was busy.

| | 4fc47e43 | With this |
| --- | --- | --- |
| Median 201, ms | 28.2, 4.6, 9.2 | 3.4, 5.1, 5.4 |
| Its p99 | 688, 14.5, 29.4 | 11.5, 19.5, 18.9 |
| CPU a claim a node, µs | 207, 217, 232 | 188, 205, 210 |

A second set, of 6 s each on a quiet host, was steadier. The aim was 0.8 of the median. It is met where the disk is busy, and missed where it is not.

| | 4fc47e43 | With this |
| --- | --- | --- |
| 8 nodes at 1,333 a second: median 201, ms | 4.5, 4.8, 4.4 | 3.0, 2.9, 2.8 |
| Its p99 | 60.9, 14.1, 12.8 | 9.6, 9.1, 8.8 |
| CPU, µs | 201, 197, 205 | 172, 172, 162 |
| 3 nodes at 200 a second: median 201, ms | 3.1, 3.2, 2.9 | 2.5, 2.6, 2.6 |

With the rule as narrowed below, 8 nodes on eight loopback addresses and one disk gave medians of 3.4, 3.1 and 3.2 ms at 10f6710f, against 4.4, 4.4 and 4.9.

## Tests

`TestASharedFlushLeavesTheNoteOnlyWhereItMay` counts the flushes in each case. `TestALogThatLosesItsEndInAPowerCutMakesNoMajority` cuts the power of a real file system just after a 201,
takes the claim off the log, and wants refusals: in a lab of three, with `never_rolled_back`, and in a lab of one. No test was changed.

## Tested from outside

A model that had not written it asked whether one faulty disk was now enough for a silent loss. As first built, with a lag wherever the lab had a second permanent node, it was:

| History | Before the change | As first built |
| --- | --- | --- |
| Two nodes on one host. A 201, a power cut, and both logs lose their ends, as they would on one disk. Run on ext4. | Both know it, and refuse reads. | Both are ready at 2 of 2 without the claim, and log nothing. |
| A founder's 201 rests on a newcomer that is still joining. The founder's log loses its end in a power cut, and the newcomer is away. Read from the code, and not run. | It knows, and refuses reads. | It waits for nobody, and answers without the claim. |

So the note lags only where another host has a node that has joined, which is just where the rule of the unproven disk has a witness. The price is that a lab on one machine gains nothing.
With that, one machine's lost end is one old image, and a majority is counted without the machine that has the most unproven nodes.
`TestOneMachineWhoseLogsLoseTheirEndsInAPowerCutKnowsIt` failed before, and `TestANoteLagsOnlyWhereAnotherMachineIsAwaited` holds the rule. No file's format changes.

Topic: The store
