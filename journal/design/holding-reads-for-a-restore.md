# A restore holds back the lab's reads

> Superseded in part by [A pager reports the present](a-pager-reports-the-present.md).

## The problem

A restore loads claims in order of id, so a bug's witnesses come long before its resolve. Each spreads as soon as it is accepted. A lab that was serving answered with those states at full coverage, and paged bugs that were fixed long ago ([3252](../bugs/3252-a-restore-pages-resolved-bugs.md)).

## Options

| Option | Verdict |
| --- | --- |
| Send resolves first, with their ancestors, as retractions are | A resolve still follows its parents, and a peer may get the two in different batches. A watch goes claim by claim, so it would page between the two in any order. An export on a pipe cannot be reordered. Not built. |
| Keep the claims pending until the end | The pool holds 1 GiB, and peers would still get them in pieces. Not built. |
| Hold back only the findings that the restore touches | Every list, search and cache would need the rule, and a watch's position cannot skip a finding. Not built. |
| Have every node say that it is not ready | A balancer would then stop publishes, and the restore itself. |
| Hold back all reads and streams, under a lease of 30 s in memory | Built first, so that no dead restore could stop the lab. But the lapse was a guess that the restore was whole. A restart (4153), a split (4154, 4157) and a killed restore (4160) each paged all ten bugs of the case. |
| **The same, as a fact that every node saves** | Chosen. |

## The design

Before its first new claim, a restore places a *hold*, and waits up to 3 s for every node in the trees to say that it has heard. A node takes a hold as the heartbeat arrives, but its end only once it has all that the sender had.
It needs the operator's token, or any agent could stop the lab. A restore with nothing to bring places none, and needs none.

No time ends a hold. Each node saves the latest 16 in its manifest, one for each backup's name, and a pull begins with word of them all. So a node that was away takes the hold before the first claim, and its end after the last. The trees tell only of those that are open or have just ended.
Holds are ordered, and all nodes forget the earliest, so a node that returns with a forgotten one places it on nobody.

The hold alone still paged all ten bugs of the case. A watch is a position in the log, so once it was let go it went through the restored claims one by one. So a node notes which stretch of its log came during a hold.
At first a watch leapt over that, and told only the difference between its ends. That missed a live bug which was resolved and regressed meanwhile (4151). Then it passed over a finding whose claims were all older than the hold, which missed one that a heal brought meanwhile (4271).
Now the restore gives the span of the clocks that the node lacks, before each request. A finding is passed over if it meets the threshold at neither end, and each node's latest claim in it is unchanged or in that span. A list of the ids would be exact, but there may be 200 million. A node that was away takes only the part of the span that had expired (4593).

## Which claims may be live

A span cannot tell a restored claim from one of the same date that a heal brings. But a node's watermark for another says when it last held all that the other had acknowledged. A later claim may be news.
So a hold saves the watermarks of the nodes that are away as it arrives, and for each that is back by its end, the span ends there (4271b).
We also let the span of a node that was away itself reach its watermarks (4157b). It then missed a bug with only backdated claims (5113), so that was undone.

## When a hold ends

It may end once some restore has read all that the killed one would have. Four ways to name a hold each stood in for that, and each bred a bug.

| Named after | Wrong when | Bug |
| --- | --- | --- |
| The newest snapshot | `--latest` ran beside a whole restore | 4162 |
| The oldest, and whether `--latest` was given | A forget came between two runs with `--latest` | 4592 |
| The newest and that flag, with a run ending those of the last 16 | A forget came between, or 16 backups | 4710, 4711 |
| The oldest that is read, and that flag | An older copy was restored, or the folder had one snapshot | 4750, 4753 |

The name is now the fact itself: the sum of the hashes of the snapshots that are read. Those always follow one another, so running sums find them in any folder in one pass.
A restore that is whole asks the node which holds are open, and ends each whose snapshots it has read. An export's name is its time.

The same name is that of an empty file in the folder, which keeps those snapshots from a forget. A restore that covers it removes it, and so does the next backup once the lab has abandoned it.
The file also tells a second run of a hold that only a cut-off node knows of. A rehearsal that is killed leaves one, which each forget then names.

## Cost

- No node answers reads while a restore brings claims into a running lab. With `--latest` and a few lost claims, that lasts from the first of them until the rest of the snapshot's keys have been asked about. Publishes and stale reads go on.
- Such a restore now needs `--dir`.
- A restored bug that is open at the end is told with its whole past. Those events are marked as overtaken.
- Every node flushes and saves its manifest up to once a second during a restore, and the restoring node before each request. An export's restore asks which claims the node lacks for every piece, and not only until the first. Neither was measured.
- A restore that stalls, is killed or is cut off holds reads and backups until it is finished, or the operator runs `restore --abandon` or `found --again`. `echomem_ready` is then 0, and `/healthz` says why (4159).
- `/readyz` stays 200 during a hold, so it no longer means that reads are answered. All nodes are held together, so with a 503 a balancer would have no node left for publishes, or for the restore itself.

## What is left

- Nodes of the last release ignore holds, so a restore is refused while one runs beside upgraded ones. One that is down meanwhile is not held when it returns (4158).
- A restore that cannot write to its folder keeps no snapshot from a forget.
- `POST /v1/blocks` places no hold by itself.
- A rebuild of the index may number the claims afresh. A stretch is then out of place, and a watch that goes through it gets the old events.

Topic: Running a lab
