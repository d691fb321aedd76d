# 8700 to 8704. What a test of folded findings found

A model that had written none of the code found these. It compared a store that folds a finding of over 16,384 steps with one that folds nothing. No count or status differed.
The times are CPU time on a busy machine, one run each, for 5 origins and for 2,000.

| Bug | What happened | Unfolded | Folded | Fixed |
| --- | --- | --- | --- | --- |
| 8700 | A second agent imported an old log of a crash with 24,000 runs. A watch folded again at each copy. | 3 µs a copy | 7.6 and 27 ms | 83 and 240 µs |
| 8701 | All witnesses gave the same input. After each new run, `own_evidence` read all the claims of those who were not first. | 11 and 15 ms to explain | 97 and 169 ms | 12 and 21 ms |
| 8702 | A watch that resumed gave an event another id than one that had stayed. | | 3 of 72 seeded worlds | 0 of 144 |
| 8703 | A watch that was 60,000 runs behind sent nothing, not even a heartbeat, while it looked whether a later event overtakes its first. | 0.1 s | 5.2 and 5.8 s | 0.9 and 1.2 s |

**8700.** A fold now also keeps the groups of the next 2,048 steps, if the store has those already.

**8701.** A fold remembers, for each origin, the clock below which a search found nothing. Only a claim of that origin can lower it.

**8702.** A claim that may reach other origins' conclusions starts a scan, and the id says so. In a large finding, who is reached went by the latest snapshot. It now goes by the finding as it was.
A later claim that joins two groups can still widen the answer. The events are the same, and either id resumes rightly.

**8703.** For each step, it found the stage by going back up to 256 steps from the end. At that rate half a million runs take the 45 s after which a reader hangs up, and begins the same step again.
It now appends as many steps as a fold will take, and reads the evaluation's history, as it does for a small finding. `follow` used to append all or nothing.

**8704.** On a real node, a second agent's import of a log with 22,000 reports of one crash had not ended after 80 s, and had taken 53 s of the node's CPU. A dump showed 13 batches being answered, each from its own snapshot.
A finding keeps six folds, so they pushed out each other's. A reader who finds a later fold now moves to a later snapshot, as it does for a small finding. The import then took 26 s, and 8 of CPU, where the first took 17 and 3.

**Two tests passed on the old code.** `TestAReaderOfAHotCrashKeepsFewOfItsRuns` measured while memory from the import was being freed, and got -75 bytes a run. With the store reopened, it gets 934 there and 45 now.
The chain's "second key" had never signed, so the store did not know of it.

## What is left

- One copy of an old run that is read at once still costs a fold: 9 and 28 ms, where it took 0.06. The next `own_evidence` then searches afresh, for 0.1 s.
- A witness's retraction costs a watch 0.1 to 0.2 s at 24,000 runs, where it took 2 to 20 ms.
- That silent step still grows with the backlog. By extrapolation, it passes 45 s at two or three million runs of a crash that has a copy in it.
- Any step of a large finding raises `version.steps` of a conclusion over it. So a joined watch's event of that conclusion may be marked as outdated, and lack `synced_at`, though nothing has changed.

Topic: Counting
