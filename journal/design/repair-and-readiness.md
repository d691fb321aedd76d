# When to pull, and when to be ready

> Superseded in part by [Rebuilding the mesh round cursors and watermarks](mesh-rebuild.md).

## The problem

Reconciling finds a difference between two nodes (reconciling.md). It does not say who should ask whom. After a split
every node lacks the same 400,000 claims, and must receive at most 1.5 times their bytes while live claims keep moving.
And a node with an old disk may not answer until it knows that it has caught up, in a lab with no leader.

## Pulling

One pull at a time, on a connection of its own, at first with a Nudge to the neighbours after each frame. Pushing repaired claims
was not built: every node that meets the other side at a heal would push the same claims at the same neighbours.

| What failed | How we knew | What replaced it |
| --- | --- | --- |
| Fetching by whole id | The fault test of a heal saw 1.55 times the missing bytes. A node that serves eight pulls receives 8 × 40 bytes for each block of 480. | A clock difference and 6 bytes of hash (2de1404): 1.29. The server sends every match, so a crafted collision costs one block. |
| Both ends pull when a link opens | With one bridging link, claims crossed one way only: the link stayed open, so the far end never pulled again. | The puller sends a Nudge if the peer lacks anything (a716622). |
| Skipping the last 2 s keeps rounds off the tree's claims | Backdated claims in flight have old clocks. Real nodes received 1.32 bytes a byte, and the simulation 1.31 blocks a block. | A round within the tree waits 0.7 s and looks again (c48d4a0): no duplicates in the simulation. |
| Asking one neighbour for what the pool wants | With no tree, on two starved cores, claims that waited on each other across nodes took 73 s to agree. | A node with no neighbour asks a peer every 100 ms (c48d4a0). A simulated chain of 40 went from 27.8 to 19.6 s. |
| Only the top sweeps the roster | On paper: the one working link need not touch a top, and random rounds would take over 20 minutes to find it among 1,000 nodes. | Waves carry the tree's members as a bitmap, 125 bytes for 1,000, and every node dials just the absent. |

## The long heal

A heal after a 10-minute split took 24.9 s on a shared machine. We rebuilt it without live traffic or pending claims, saw
all 16 nodes advance together, and blamed the machine. That was wrong: on a quiet one the real test took 39.7 s and 1.83
times the bytes (checking.md). With both put back, `bench/mesh/heal.sh` showed it. Thirteen nodes were done in 20 s, and
the slowest received 722 MB where the rest received about 270.

A Nudge said only "pull". Each neighbour that was ahead then compared all that the slow node still lacked, which means
sending it 8 bytes for each id and having it scan its index, after every frame that it took. Being slow made it slower.
eff02a8 made four changes, which were not measured apart:

- A node that is pulling nudges only up to the clock that it has reached, and the neighbour skips all after that.
- A pull for a missing parent stops at that parent's clock. It used to take claims in flight, which then were not pushed.
- A round within the tree gives up on a peer that is pulling in bulk.
- A node's own claims are pushed as they leave the pool, and shorten the next wave. Pending claims form chains across
  nodes, and each step had taken a pull.

At a rate of 12,000 (about 350,000 claims missing on each node, 160,000 pending in all), one run each on a shared machine:
30.3 s and 722 MB before, 15.2 s and 280 MB after.

The real test gained less: 29.9 s and 1.60 times the bytes. The sum that fits is a top which serves ten children, at 16 bytes
a claim each in prefixes and prints. In 1125f0f a node whose long split has healed pulls first from a random node of the other
side, and a fruitful pull is no longer cut short. That gave 1.36, and 29.4 s.

So the aim of 20 s was still missed, and we did not know why. A fourth rule (38dab9a) put off a pull that had compared 32 kB with
a busy peer and found nothing, and gave 27.8 s. Most of these rules are now gone: [healing.md](healing.md) says what replaced them.

## Becoming ready

Level with a ready peer is simple: one complete pull. The cold start was the decision.

| Option | Why not, or why |
| --- | --- |
| Each node pulls from a majority | 500,000 handshakes in a lab of 1,000. |
| The top is ready once its tree has a majority | Connected is not level: a leaf's claims may not have reached it. |
| Gather up the tree (chosen) | Each node pulls from its children and reports a bitmap of whose claims it holds. One node becomes ready, and the simple rule does the rest. 1,000 processes were ready in 12 s, making their keys included. |

A majority alone is not enough. Two wiped nodes of three are one, and would vouch for each other while the third held
everything. So the top first dials every node that it has not gathered, and gives way to any that is ready. If the third is
unreachable they do become ready, as docs/guarantees.md says. A mark outside `data/` could tell a wiped node from a new one,
but a lab whose disks were all wiped on purpose could then never start unaided.

We first had a node with a full disk say that it was not ready, since it falls behind. That let two wiped nodes start cold
beside it, and left a restarted peer catching up for ever. It now says that it is ready and full, and counts after 10 s (ddcc5e4).

## A state machine without a goroutine

The protocol takes inputs and returns what to do, and all its rules are checked against the time on every input. The
driver has no loop of its own: the goroutine that read a frame ingests it and writes to the children without blocking.
The simulation runs the same code. It found the one-way bridge and the three wrong guesses in tree-or-mesh.md. It missed
the size of a Fetch and the backdated claims, because it counts blocks and had no such traffic; real processes found those.

Topic: Repair and readiness
