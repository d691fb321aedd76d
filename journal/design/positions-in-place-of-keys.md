# Positions in place of keys

## The problem

A claim's 16-byte key crosses a leaf's links six times: with its block, as a name in the second tree, and in a list on each of two links in each direction. Each time it is looked up.
A bare prototype with no keys had cost 18.7 µs a claim a node against 28.4, so positions looked like the largest gain left in the mesh. We set a gate first: keep them if they save an eighth of a node's CPU, with the slow-machine tests passing.

## What was built

[The patch](positions-in-place-of-keys.patch) applies to 153d7ea7.

- The first root numbers the claims that it sends down, within a random *term*. A wave says which numbers its blocks have.
- The second tree's names and all four lists are *spans*: a term, a first number, a count, and the sum of the keys. Only a claim with no number yet goes by key.
- A node keeps running sums over the stored claims of a term, so it checks a span that it holds by one subtraction.
- It asks for a span that it lacks by its numbers. If the sums differ, it pulls.

Keys still travel once, with the blocks, since keepers and the second root skip what they hold by them.

## What it gained

100 nodes at a steady 1,333 claims a second for 10 s, on 32 quiet EPYC vCPUs without AVX-512, the builds in turn. A first round is left out: the host took a tenth of the processors' time, and the control gave 60.6 µs.

| | Keys | Positions | Ratio |
| --- | --- | --- | --- |
| CPU a claim a node, µs | 40.7, 38.8 | 39.6, 35.8 | 0.97, 0.92 |
| The load program's own CPU a claim, which shows the host's speed | 728, 688 | 713, 644 | 0.98, 0.94 |
| Bytes received for each byte of a block | 0.66, 0.67 | 0.55, 0.57 | 0.84 |
| Worst node's p99, ms | 71, 69 | 70, 69 | |

On 60 nodes on a busy Xeon, package `spread` took 1.45 µs with keys and 1.67 with positions, of 40 and 42 in all. Sockets and TLS did not change.

**So the gain in CPU is between nothing and 8%, and probably about 1%. We did not keep them.** They do save a sixth of the bytes, now that blocks are packed, and would be worth another look where the network is the limit.

## Why the guess was wrong

All of `spread` is 3 to 4% of a node, and its hash table under 1%. Most lists name claims in the order in which they came, so a lookup was already one comparison. What the protocol costs is its *frames*: each wakes a process whose caches are cold.
The prototype had also dropped the second tree's frames, one keeper, the heartbeats and flow control, and had larger tables for signatures. We had credited its gain to the one idea that had a name.

## What the patch lacks

The simulation's tests of slow machines, frozen roots and random faults passed with it, on one seed. `TestTheFirstRootSendsOnAFewBlocksFromTheSecondTree` failed, and we did not run the rest.
A sum is no defence against a root that chooses claims to match it; that needs a chained hash, at about 0.1 µs a claim. A child of release 0.3.0 still gets lists by key, but none of the second tree's names.

Topic: Spreading claims
