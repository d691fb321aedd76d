# Which claims wait for a backup

> Superseded by [A drop waits for a run from after its seal](a-drop-waits-for-a-run.md).

## The problem

A claim that is published with an old `at` may expire within seconds, before any run of a backup has seen it ([K7](../bugs/K7-a-backdated-claim-misses-every-backup.md)).
To have each cut wait for a daily run would cost a day's claims on every disk. So a cut spares only the steps in which some node knows of such a claim.

## Options

| A node names the doomed claims that | Verdict |
| --- | --- |
| it has signed since the latest bookmark | Built first. It missed the claims of a node that was cut off for the run, or lost its disk ([4653](../bugs/4653-a-backup-during-a-split-ends-the-wait.md)). |
| also, on the run's node, came after the run's head, which was kept in memory | A restart forgot it. Any bookmark ended the wait, even a restore's or another folder's ([4712](../bugs/4712-another-folder-ends-the-wait-for-a-backup.md)). It also ended before the snapshot was safe. |
| it has received since the run's time | Not built. A node that returns or refills would name everything. |
| are dated from the oldest that any node has reported | Not built. One backdated claim would stop all expiry until the next run. |
| **it has accepted since it heard of the run** | Chosen. |

## The design

Word of a run travels as a [bookmark](lost-or-expired.md) does: a node takes it only once it holds all that the peer did. It saves its own head beside it. The run then has no claim from that head on, so no node names a claim in vain, and any one that heard of the run in time is enough.

A run speaks twice. The head is noted as it begins, or a claim that came during a long run would pass for saved. The earlier run's head is given up only once the snapshot is flushed, and never for a run through a node that is behind.

Each folder has its own runs. Its name is made of its inode and the time of its mark, since any name that was written in it would be shared with a copy. A name that changes only makes claims wait longer.

## Cost

- A heartbeat has 17 bytes for each folder, up to 32. A run makes every node save its manifest up to three times, where it was once.
- A single run into another folder makes backdated claims, and their steps, wait `--at-least` for it. `retain --now` ends that.
- Old claims that a restore brings into a running lab stay until the next run.

## What is left

A node that refills hears of the run with the backdated claims already in its log. So they are missed if every node that heard in time is away or has lost its disk.

Topic: Running a lab
