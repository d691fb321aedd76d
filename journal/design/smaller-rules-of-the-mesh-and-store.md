# Smaller rules of the mesh and the store

The manual had grown to 27,000 words, much of it corner cases. These held at ab29c259, and were moved here so that [the protocol](../../docs/internals/protocol.md) and [the architecture](../../docs/internals/architecture.md) show the main design.

## Copies of pending claims

Pulls bring only accepted claims. So each node regularly asks its peers which of its pending claims they hold, and sends the rest. A peer's word counts only while that link is open.
It does so too for the copies that it holds for a node that has been away for 10 s.
A node that has lost its pool asks every other node for the pending claims that were signed on it.
A holder asks a claim's own node about each copy from before the horizon, and discards it if that node has a record of accepting the claim, which has since expired.
It asks about all its copies when that node has restarted, and looks after those that the node has lost, as to a rollback.

## When a node is ready

| A node that | Is ready for reads |
| --- | --- |
| Has started, paused for 5 s or failed a write | Once it has been in sync with a majority, or with 45% and a ready peer |
| Has rebooted, so that its disk may be an old image | Once it has been in sync with a majority, or with all others |
| Has an empty or old disk | Once it has been in sync with a majority whose disks are not, or with all others |
| Has an empty disk, and has met no trusted one | Not until the operator founds or restores the lab |
| Has got that far | While it covers 45% of the lab |

## The pace of pulls

- A link waits up to 10 s for claims that are on their way, and asks for them all at once.
- Pulls that no link calls for go one at a time. After a small one, a node waits twice as long as it took. Only the search for missing nodes from trees that are still keeps its pace.
- A node that falls under 45% refuses reads, and keeps its part in the trees while those hold 45% of the lab. Outside a heal, it leads no drop.
- Roots look for missing nodes at once. Other nodes wait until their trees have been still for 5 s, but no more than 15 s in each pass over the roster.

The two sides of a split may share one slow link. A node whose pull across has waited a few seconds longer than it has worked *stands back*, and pulls from its own side instead.
Nodes do so one by one, in reverse order of rank, until the link is quick enough for the rest. The first of a side goes on. While much is left it tries another peer, ever more seldom.
A node tries across again once its side has brought it nothing for 8 s, or after a minute, and is then twice as patient.

## Bulk work

After each piece, the work rests 16 times as long as it waited for a core. A node that is alone on four cores never rests.

## Cuts

Heartbeats also merge the lived time, the dates that slow clocks have given, when a restore last ran, and the furthest horizon that has been taken back.

A node that is in touch with nine tenths of the lab saves the cut in its manifest, and drops its marked claims, once all nodes have marked, or it has waited long enough. No restore may be running, and each folder of backups must have saved a run whose node had heard that the marks were in. The horizon must be old by the time that the lab has lived through.
All spare the old parents that any node's pending claims need, and each its own claims that no peer has been offered.

Nodes that have never joined, or that `--assume-ready` has left out, are not counted as away. Repeating the policy that the lab already has changes nothing, and starts no new grace.

A node cannot notice every slow clock, such as one that stood still while the node was down and then starts cut off. Its claims then get early dates, and still stay for `--at-least`:
the lab records which dates that node gave, and lets them age by the clock that gave them. Only a shorter `--at-least` ends that sooner.

## Clocks and health

A silent host's last reading votes for an hour, but only where the others would move the time. A node's report leaves out warnings that only say which peers are away.
A report also says what `/v1/next` has offered to that node's agents, and where the process runs. If two processes run with one key, nobody covers that node until one has ended.
It gives the highest feature level that the node knows, so `upgrade finalize` sees one that went back a release on a full disk.

## Reads and commits

- **A large finding is folded.** Past 16,384 steps, a reader keeps only the claims that give the numbers, such as each origin's first and last, and finds others by lists of runs, signers and evidence.
  Its first read goes over all of it, as does a resolve. A retraction or void goes over one origin's claims. The fold is saved in the index, so a new rule of counting needs a new `tally.Version`.
- **A chain is walked once.** Readers share what they know of each origin's conclusions, whichever findings those are in.
- **A claim's effect is worked out once for all watches.** Each is still told just what it would be told alone.

The manifest's note of a flush comes before the acknowledgement in a lab on one machine, with `never_rolled_back`, and for a 202. The index is committed often enough that a crash leaves little to replay: every 4 MiB of live claims, or every 10 s when they come fast, and every 32 MiB at most.

Topic: Spreading claims
