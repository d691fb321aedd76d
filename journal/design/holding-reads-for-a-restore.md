# A restore holds back the lab's reads

## The problem

A restore loads claims in order of id, so a bug's witnesses come long before its resolve. Each spreads as soon as it is accepted. A lab that was serving answered with those states at full coverage, and paged bugs that were fixed long ago ([3252](../bugs/3252-a-restore-pages-resolved-bugs.md)).

## Options

| Option | Verdict |
| --- | --- |
| Send resolves first, with their ancestors, as retractions are | A resolve still follows its parents, and a peer may get the two in different batches. An export on a pipe cannot be reordered. Not built. |
| Keep the claims pending until the end | The pool holds 1 GiB, and peers would still get them in pieces. Not built. |
| Hold back only the findings that the restore touches | Every list, search and cache would need the rule, and a watch's position cannot skip a finding. Not built. |
| Have every node say that it is not ready | A balancer would then stop publishes, and the restore itself. |
| **Hold back all reads and streams, on every node** | Chosen. |

## The design

Before its first new claim, a restore places a *hold*, and waits up to 3 s for every node in the trees to say that it has heard. A node takes a hold as the heartbeat arrives, but its end only once it has all that the sender had.
It needs the operator's token, or any agent could stop the lab. A restore with nothing to bring places none, and needs none.

The hold alone still paged all ten bugs of the case. A watch is a position in the log, so once it was let go it went through the restored claims one by one. So a node notes which stretch of its log came during a hold.
At first a watch leapt over that, and told only the difference between its ends. That missed a live bug which was resolved and regressed meanwhile (4151). Now it passes over a finding there only if all of its claims are older than the hold, and it meets the threshold at neither end.

## Cost

- No node answers reads while a restore brings claims into a running lab. With `--latest` and a few lost claims, that lasts from the first of them until the rest of the snapshot's keys have been asked about. Publishes and stale reads go on.
- Such a restore now needs `--dir`.
- A restored bug that is open at the end is told with its whole past. Those events are marked as overtaken.
- A restore that stalls holds reads for as long as its process lives. `echomem_ready` is then 0, and `/healthz` says why (4159).
- `/readyz` stays 200 during a hold, so it no longer means that reads are answered. All nodes are held together, so with a 503 a balancer would have no node left for publishes, or for the restore itself.

## What is left

- A hold lapses 30 s after its restore has died, and the lab then serves the part that came (4160). So does a side that is cut off from it midway (4154). The other choice was a lab that a stray Ctrl-C stops until somebody notices.
- A hold is not on disk. A lone node that restarts in mid-restore answers until the next renewal, up to 3 s later (4153).
- Nodes of the last release ignore holds (4158), and `POST /v1/blocks` places none by itself.
- A node that is cut off for the whole restore, and for 30 s more, gets its claims as in any heal (4157).
- The stretches are kept in memory. A watch that resumes from before a restore, after its node has also restarted, gets the old events, marked as overtaken.

Topic: Running a lab
