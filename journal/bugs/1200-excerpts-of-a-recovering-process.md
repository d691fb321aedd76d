# 1200. Excerpts of a process that goes on after an error counted twice

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

Found by the model that fixed 740, as what that fix left, and fixed by another. With `halt_on_error=0`, one process reports two bad accesses of one function. Two agents each imported one report, and the count was 2.

**Cause.** Only [leaks](../design/names-from-the-log-alone.md) had their process's run. Any other report had its own, and to change that would have made each copy of a log that 1a5a7f9 imported count anew.

**Fix.** A claim now has both names: the process's (P), and the report's own (R), which is 1a5a7f9's. Leaks go the same way, so the old program no longer counts their copy when it imports second.

The read, these forms and the first four costs below lasted until [1280](1280-copy-of-an-old-import-across-a-split.md), which changed the count instead, and left this fix to level 3.

## Which name is the run

A claim whose `run` is new counts, whatever its `report`. That is what `--run` needs, and it means that no one form serves. These were reasoned, and the last was built.

| Form | Fails when |
| --- | --- |
| Run P, report R | 1a5a7f9 imported R first. |
| Run R, report P | Another excerpt came first, which is the bug. |
| That, but P if a read finds it in the finding | The excerpts are imported at once or across a split, for good. |
| A rule of counting by which a known report makes a new run a copy | `--run` can no longer say "I got the same bytes myself". A mark on the claim would part the two uses and need no read, but changes the count, the index and both oracles. |
| **Run P, but R if a read finds only that** | The old program's claim has not reached the node. |

So the read stays, though we had hoped that `report` would remove it. It goes over the whole finding, which is too dear for every crash of a fuzzer. But most reports show that their process ended, and so made no other:

| Report | Claim | Read |
| --- | --- | --- |
| A signal, libFuzzer's own, a panic, or any at a fixed address | Run R | No |
| One that `==7==ABORTING` follows | Run R, report P | No |
| Any other | Run P, report R | Yes |

The second row has P so that it meets its own copy, cut before that line, in either order and across a split. Below level 3 it has not: P would be a second claim for every crash, and would stand beside an old program's claim that came late.
With `--run`, each of those names is a report of the user's run. `--dry-run` and the evidence give R, as they did.

## Results

`import-excerpts.txtar` failed before, at its first count. `TestOneProcessCountsOnceBesideImportsOfTheLastRelease` has both programs import, at levels 2 and 3.
We also ran real logs of gcc's AddressSanitizer through seven pairs of files, three pairs of programs, and with and without `--run`, at each level. Of those 42 histories, 36 count 1.
In the other six the old program imports a report that the other agent's file lacks. It has no name for the process, and counts 2 by itself too.

## Costs

- A log that may have gone on counts again if 1a5a7f9 imported it and that claim has not yet reached the node. It used to count once ([1280](1280-copy-of-an-old-import-across-a-split.md)). So upgrade the agents that import together.
- The import of such a log waits once for a node that is catching up, as that of a leak did.
- Below level 3 a copy's further names are not signed. If its agent retracts it, and then imports another excerpt alone, that is not skipped.
- A retraction covers the process: its later reports of that fault are skipped as withdrawn, as under one `--run`.
- Two machines that resume one snapshot have one process id and one address. Their reports of one fault are one run, unless they are fatal or have a `--run`.

## What no program can tell

At a fixed address, or with ThreadSanitizer, which prints none, two excerpts of one process look like the logs of two containers ([752](752-runs-that-share-a-pid.md)). The heap's addresses do not help, as the same program gives the same ones.
Each report is then a run. The remedy is one `--run` for all the parts, or to import the whole log first. `import-excerpts.txtar` holds both.

Giving a fatal report its process as well was weighed again. Two machines that resume one snapshot would then count 1 for their two crashes. 

Topic: Importing
