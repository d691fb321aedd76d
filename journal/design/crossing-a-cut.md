# Crossing a cut

## The problem

On 800 nodes with half a core each (d5bfaaa, [real-machines.md](../measurements/real-machines.md)), the cut after a heal kept digests apart for 9 s, and 44 nodes were briefly `catching_up`.
In the fault run healthy nodes refused 1,109 publishes in the seconds before a cut.

## What the logs said

The drops took 4 s, though 327 nodes had dropped within the first 0.8. Then 768 uplinks were left for being at an earlier cut, and 700 of them were taken again at once.
**Every one of them had dropped over a second earlier.** So their heartbeats had gone unheard, on links that were not silent. Leaving them broke up the trees, and a node whose watermarks have
lapsed stays ready only while its trees are large.

A node heard a heartbeat, and the cut in it, only once the claims named before it were stored. A stream asks for one frame's missing claims at a time, and a peer that has forgotten them answers after 100 ms.
In a heal, frames name many claims that both ends have pulled or forgotten. We simulated 100 nodes whose pools held 160 claims for each second of the split: heartbeats were heard up to 12.8 s late.

A heal of 96 real nodes with no such pending claims did not show it. There a cut crossed in 0.43 s.

| Change | Latest heartbeat in that heal | Kept? |
| --- | --- | --- |
| None | 12.8 s | |
| One Want for all overdue frames | 24 s. We infer that a frame never learned that its part of the answer was empty. | No |
| A frame gives up after 0.9 s, and leaves the rest to a pull (e3bf0e5) | 5.6 s, which is the simulated store's queue | Yes |
| Both | 6.0 s | No |

None of them shortened that heal. Cuts are now also heard as a heartbeat arrives (dd718c2), so no uplink is left on old news. Only following still waits for the claims.
In the simulation three cuts crossed 800 nodes in 320, 380 and 460 ms, and every node covered all the others throughout. That lab was not healing.
Straight after a heal of 160 real nodes on four cores, a cut crossed in 0.86 s, and no uplink was left for it.

## Marking beside live work

All nodes mark at once, for 2 to 7 µs of CPU a claim held, and 16 of them shared 8 cores. After the drop they all take room back at once.

| Option | Outcome |
| --- | --- |
| A thread of low priority | Not built. It would hold a Go processor, the writer's turn and the garbage collector while the kernel passed it over. |
| Start each node at another time | Not built. Each would still take a whole core beside its own live work, and the spread must be guessed before the length is known. |
| **Rest four times as long as each few milliseconds of work** | Chosen. The long loops already look at their context, so the context rests. A node that is behind or full does not. |

Sixteen nodes shared four cores of a virtual machine, with 300,000 claims each and 700 a second. The policy came in mid-run. One run each.

    echomem load --dir lab --preload 300000 --batch 100 --duration 1s
    echomem load --dir lab --seed 2 --rate 700 --burst 1 --duration 36s --window 3s &
    sleep 12; echomem retain --claims 60000 --at-least 0s --step 10s --grace 5s --yes --authority lab/authority.key

| | Dropped | Marking, s | p99 to counted before the policy, ms | In the worst 3 s | p99 to a 201 |
| --- | --- | --- | --- | --- | --- |
| Before | 71,052 | 1.3 to 1.9 | 110 to 121 | 295 | 205 |
| Marking is paced (dd718c2) | 47,402 | 3.1 | 104 to 112 | 154 | 78 |
| So is taking room back (c09352d) | 75,384 | 3.3 to 3.9 | 112 to 119 | 147 | 42 |

Then three runs of each in turn, with `--step 1s`, and with the rests compiled out for the first row (356cd6f). Each dropped 73,000 to 78,000.

| | p99 before the policy, ms | In the worst 3 s | p99 to a 201 |
| --- | --- | --- | --- |
| At full speed | 101 to 110 | 303, 352, 270 | 244, 236, 223 |
| Paced | 101 to 111 | 133, 129, 129 | 32, 35, 29 |

**The p99 still rises by a fifth** at a quarter of a core for each node. No run had a 429, even at full speed, so this lab does not show that those are gone.
The price is time: 20 million claims are marked in 84 s, where they took 15.

**Pacing made an old fault likelier** (3ae930a). A leader waited only a grace after its own marking, and paced markings end five times as far apart. It now also waits twice as long as its own took.

**And it stalled expiry in four long seeds of ten** ([expired-claims-that-came-back.md](expired-claims-that-came-back.md#the-seeds)). A marking now goes at full speed once it has lasted a grace. The figures here were taken before that, with a grace of 5 s.
A long fault test showed a second way to lead too soon. Each node put off marking during a heal, for a minute by its own count, so two marked and led before fourteen had begun. Now a heal puts off only the naming of a cut.

## A claim that passed for stored

A test on four cores saw counts of 1 and 2, both at "3 of 3", in four runs of seven. The trees remember for 5 to 10 s which claims are stored, and a drop did not tell them. A backdated witness came, was dropped,
and was saved by a node that returned. Its neighbours named it again, and a node that took it for stored accepted their watermarks. A drop now clears those entries (dd718c2). Clearing the whole table would have been shorter, but
would have every node fetch the live claims of that moment again.

## Wrong guesses

- That the crossing was slow because nodes were short of processor, or compared expensively. Making a drop durable took the late ones 20 to 50 ms, so their machines were idle.
- That the queue of frames also set the length of the heal.

Topic: Expiry
