# A drop waits for a run from after its seal

## The problem

A claim with an old `at` can be due within seconds of its publish. Each node [spared the claims that it had accepted since it heard of the last run](waiting-for-a-backup.md).
A node with a new disk hears of the run with those claims already in its log, and takes them for saved. So once every disk had been replaced, they expired in no backup ([K7b](../bugs/K7-a-backdated-claim-misses-every-backup.md)).
There were two rules besides: a wait of one grace for frequent backups, and a count of spared claims that began another round.

## Options

A cut is sealed once every node refuses publishes from before it. A run that begins after that has all that the cut can drop.

| A drop waits for a saved run that | Verdict |
| --- | --- |
| is dated 5 s after the first node marked | A prototype, in which the case held. It guesses when the last node sealed. |
| is dated after the last node marked | It compares two nodes' clocks. And a run through the smaller side of a split is late enough, yet lacks the other side's claims. Not built. |
| names the cut, whose marks its node had | No clocks, but it misses the old claims of a node that returns during the wait. Not built. |
| **carries the seal that its node held** | Chosen. |

## The design

The first node to find that all have marked, or have had their grace, writes down a seal: the lab's time, used only as a rising number. Peers take it as they take a watermark, once they hold all that the sender did.
So it outlasts restarts in turn. A node that marks again because old claims have come makes a later seal. One that does not mark again has not doomed them, and what any node keeps, all keep.

A run's `as_of` has its node's seal, so the command of 0.5.0 passes it back unchanged. A node leads a drop only if each folder in use has a saved run with its seal or a later one.

**Beside 0.5.0.** Such a node leads as soon as all have marked, and relied on its peers to name the unsaved claims. Holding back a mark stops it for one grace only. But it waits for a restore for up to `--at-least`, and passes word of one on, so the wait is told to it as a restore.
A node of 0.5.0 whose disk is full does not wait for that, and then spares only what the nodes of 0.5.0 know to be unsaved.

## Cost

- With runs every few minutes, a drop waits less than the grace that it did. With daily runs each disk holds a day's more claims, and the horizon moves once a day.
- A full disk waits too, and so does a lab whose runs all begin and fail. The status warns, and `retain --now` ends the wait.
- One run into a folder that is then left holds expiry for `--at-least`.
- A run through a node of 0.5.0 has no seal, and ends no wait.

Topic: Expiry
