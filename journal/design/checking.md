# Checking the promises from outside

## The problem

The product's own tests share its types, and its authors' reading of the interface. A mistake in that reading passes
them all. And the faults that matter (a split, a wiped disk, a frozen process) act on whole processes, at moments that no
unit test picks. So `test/` was written from the documents alone, before a node could run, with a client of its own. Its
author first opened the product's source to plant bugs, when the fault tests had been running for 25 minutes without a wrong
answer. The time limit on the long heal was still being missed then.

## The method, and what it was chosen over

None of the alternatives below was built; they were rejected on paper.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is checked | Every answer during the run, and an audit afterwards. | Equal digests at the end: all nodes can agree on having lost a claim, and a wrong answer from a node that was catching up leaves no trace. |
| The model | A set that only grows, so each number has a least and a greatest right value. | A linearizability checker: the product promises no order, and the search is exponential. |
| The least value | The node's own acknowledgements, and claims older than a moment at which all digests were seen equal. | "Anything acknowledged over N seconds ago": false in every split, and a tolerance to be tuned until the test passes. |
| A publish that timed out | Recognised later by its agent and `at`, which the workload never repeats. Half are never retried. | Retrying until answered: the retry would repair the very loss that is looked for. |
| The oracle | A plain walk from every claim. The workload keeps a claim's ancestors under 1,500. | Memoised origin sets: that is the product's algorithm, and would share its mistakes. Deep shapes have tests with known answers. |
| Splits | nftables drops packets on arrival, in a private namespace. | A proxy or closed sockets: both tell the sender, and the hard case is silence. |
| Clocks | A build overlay adds a mapped offset to `time.Now`, so a running node's clock can step. | A preloaded library: Go reads the clock without libc. A time namespace: it moves only the monotonic clocks. |

The history is read twice and never held in memory. One of 832,000 claims (787 MB gzipped, with two full listings and three
feeds) took 110 s on four cores of a busy machine, and 3.2 GiB.

Killing a process keeps the page cache, so nothing here can see a missing fsync. That is left to the store's tests on a file
system that drops unsynced writes, and to `labcheck` on machines that lose power.

## Does the checker see anything?

39 scripted histories, nearly all with one thing changed, must each be passed or blamed on exactly the right promise.
Then eight one-line bugs were planted in the real product (e3dd343), under one script of two splits, a wipe and a crash.

| Bug | Promise | Breaches seen in about 4,500 claims |
| --- | --- | --- |
| 201 without a second copy | 1 | 144 |
| A derivation is accepted with a parent missing | 2 | 492 |
| A dropped body comes back in the next relay | 2 | 157 |
| A summary raises a finding's count | 3 | 2,672 |
| A merge forgets its fourth parent and later ones | 3 | 3,986 |
| The pool is forgotten at a restart | 4 | 26 |
| Repair looks only at the last second | 5 | 1,077 |
| Ready without catching up | catching up | 111 |

The first script killed a node that had hardly any orphans, and saw the forgotten pool only three times. It now kills one in a split.

## What it found

All on one 32-core machine that was shared with other work; the load average is given where it matters.

| Fault | Seen by | Fixed in |
| --- | --- | --- |
| A node on a full disk died, and could not start (Pebble). The store's own test found this first. | `TestFullDisk`, `TestFullDiskUnderLoad` | 1cfa5d8 |
| A flipped bit in Pebble's log passed `verify`, and the node did not recover. Also known by then. | `TestFlippedBits` | 1cfa5d8 |
| A short heal moved 1.55 times the missing bytes, where 1.5 is allowed. Then 1.2 to 1.35. | `TestHeal` | 2de1404 |
| One bridging link joined two sides only after 30 s. That is within the promise, but not the 20 s that a sweep was meant to take. Then 12 s. | `TestOneLinkJoinsTwoSides` | 2de1404 |
| 2,000,000 orphans took 489 MiB. Then 195. | `TestOrphansOfInventedParents` | 1bc912b |
| The heal after ten minutes misses its 20 s. See below. | `TestHeal` | Not fixed |
| With the tree off and 16 starved nodes on two shared cores, a short heal took 73 s. The last claims were all chains of pending claims that cross nodes, a repair round or more to each link. It then took 4 s on two quieter cores, so the fix and the load are not told apart. | `TestHeal` | c48d4a0 |
| 800,000 relays of one root were not all released in 60 s at a load of 360. They take 27 to 29 s at a load of 30 to 50, against 4 to 5 s for a chain. They all have one clock, so their ids arrive in random order, which is the likely cause. | `TestManyOrphans` | Not fixed |

It found no lost claim, wrong count or wrong field. The runs behind that are seeds 1 and 21 to 23 at 200 claims a second, and
seeds 2 and 31 at 1,333 on 12 to 16 nodes, each with over 210,000 claims under all faults together.

### The long heal

Sixteen nodes, 384,000 claims missing on each, 36,000 pending in all, and 1,333 a second going on. Every run is listed.

| Commit | Tree | Load | Agreed after | Worst bytes | CPU, all nodes |
| --- | --- | --- | --- | --- | --- |
| 1cfa5d8 | on | 68 | not in 60 s | | |
| 1a8035d | on | about 25 | 24.9 s | 1.30 | 394 s |
| f975886 | off | 13,000 | A node died as the machine ran out of threads. | | |
| 59b97e3 | off | about 27 | 27.0 s (60 allowed) | 1.21 | 439 s |
| ce45f69 | on | 12 | 39.7 s | 1.83 | 522 s |
| eff02a8 | on | 7 | 29.9 s | 1.60 | 452 s |
| 1125f0f, before a rebase | on | 8 | 29.4 s | 1.36 | 454 s |
| f8e19fd, seed 8101 | on | about 13 | 33.2 s | 1.55 | 444 s |
| f8e19fd, seed 8102 | off | about 17 | 17.7 s (60 allowed) | 1.25 | 333 s |
| 38dab9a | on | not noted | 27.8 s | 1.25 | not noted |

The first two misses were put down to a busy machine. The quiet run took longer than the busy one before it, which ended that excuse. Its feeds show the bulk
arriving by 10, 14 and 26 s on three nodes, and then a trickle until 40 s. The trickle looks like the pending claims: their chains cross
nodes, so each has to be released on one node and reach the next before its child can follow.

## Wrong guesses

- **That the first runs would find wrong answers.** Every trouble was a crash, time or memory, and the dearest showed only at full size:
  the short heal passed while the long one missed its limit threefold.
- **That the checker was right.** It once called a witness invented. The observation was real: its publish was never answered and its
  disk was then wiped, so no client had learnt its id. Fixed in 59b97e3, with three more doctored histories which a second model read.
- **That backdating 1% of claims at random was harmless.** At 1,333 a second one is always in flight, so digests of older ids would never
  be equal and the checker would lose its lower bound. Backdating now comes in bursts.
- **That fault tests can share a machine freely.** Five at once, with 32 threads to each node, took the load to 360 and caused one of the
  misses above. Nodes now get two threads, and timed tests log the CPU that they got, to tell a stall from starvation.
- **That a block of ports was free if its first one was.** After eleven clean runs of the whole suite, a node of the largest lab could not
  bind a port on which another program listened. Every port that a test will use is now tried first.
- **That a lab which is one tree has settled.** The test of a Confirm that overtakes its claim failed 5 seeds of 60, with up to 513 blocks for
  500 claims. In the one that we traced, the leaf rightly left a makeshift uplink in mid-test, and the old one then got a few claims by both
  ways. The test now lets the tree settle first, and keeps its exact count.

Topic: Tests
