# Ready, but outside the tree

## The problem, and how we knew

Two tests enrol a node in a lab that has just started cold, and want its first answer to hold a claim that was stored
a moment before. Both failed now and then with a 404. With twelve copies sharing four cores, `TestTheRosterChanges`
failed 14 runs of 120.

We read the logs of four of them, and they had one shape. Rank 0 started a few milliseconds late, so the other two made a
majority without it. It got level with one of them and was ready. But a ready tree never goes beneath a node that is catching
up, and its top looks again only after a pause of about a second. For that second rank 0 was ready and alone. The claim was
stored on the other two. The newcomer tried rank 0 first, got level with it, and answered.

No promise was broken: it was level with a ready peer. But nobody would expect that of a lab in which nothing had failed,
and the same second followed every restart of rank 0.

## Options

| Option | Why not, or why |
| --- | --- |
| Have the test wait for every founder (fffca9b) | It hid the fault in one of the two tests. Taken out again. |
| Pause less between searches just after a start | Tried, not committed. The window is shorter, not gone, and a restart of rank 0 in an old lab keeps all of it. It did expose the fault in the last section. |
| Keep the link, and have the lower rank put off its Welcome until it is ready | Not built. The top must have dialled before the other is ready, and a small node is level within 20 ms of its start. |
| Let a ready tree go beneath a node that is catching up | Not built. A wiped rank 0 would hold back every claim whose ancestors it lacks, for the whole refill. |
| The node that becomes ready calls the other top, and answers only once they have joined (chosen, c01d2a4) | It is the one that knows when. A new link's Hello says that it is ready, and a top already dials any such lower rank, so no message was added. |

To find that top, a ready peer's first answer in a pull now lists its tree, in the field that a cold start uses for
what it has gathered. The same list gives a second rule. If the peer's tree and this node are not a majority, the node meets
up to ten nodes outside that tree, and pulls from those that are ready. Ten random nodes miss a majority once in a thousand times.

We add the trees up, and do not ask for one peer in a majority. Every node's set of members is empty for a wave or so after
the roster changes, which is just when a newcomer asks. Asking for one such peer would have meant pulling again and again.

Both waits end 2 s after the first pull, because a minority in a split must go on working. That is a little over the 1.5 s
in which a dial into a split fails. If the others refuse the connection, there is no wait.

## Results

| Test | Before | After |
| --- | --- | --- |
| `TestTheRosterChanges`, twelve at once on four cores | 14 of 120 failed | 0 of 120 |
| Simulated restarts of rank 0, in labs of 3, 4 and 30 | Answered alone on the first restart | In the whole tree on all 20, for 60 seeds |
| A simulated node that can reach a majority and a lone, stale rank 0 | Answered without the majority's claim | Has it, for 60 seeds |

What is left: for the first 5 s of a split a node still counts its silent neighbours, so a minority can pass for a majority.

## Three faults found on the way

- **One neighbour could stop all repair.** A round was skipped while any pull ran, and a failed pull from a neighbour
  is owed again at once. Beside a neighbour that never answered, sound nodes still differed after 60 s. The fuzz corpus
  showed it for 6 of 100 seeds, and the default seed was not one of them. Rounds are no longer skipped (b907f1a).
- **A false alarm could move a child.** After a ragged start some nodes have their full 30 children, and a standby pushed
  one out: 8 of 20 seeds of the overloaded lab. We first blamed late heartbeats, sent them sooner, and gained nothing. We then
  let no standby displace anyone. That took the p99 from under 1.5 s to 3.1 s in one seed of 30, where the top had frozen and
  rank 2 needed a full rank 1. A standby now displaces only a deeper level: neither test fails in 40 seeds.
- **A peer that never read could pin 97 MiB.** We expected frames and pooled buffers. The heap profile showed the queues
  of fetched ids, one for each of its six links. A Fetch now ends that peer's other pull (ef1d3af). Over 96 runs, 24 at once
  on 32 cores, the heap grew by 2 to 11 MiB, and before by 23 to 97.

## Three more, from starving the tests

We ran three copies of the process tests at once on four cores, at a load average of 140. Most failures there were plain
timeouts, but three were faults that an idle machine hides.

- **Promise 5 rested on chance.** `TestOneLinkJoinsTwoSides` still differed by 30 claims after 60 s. A second copy is not passed
  up, because its publisher does that, and for 5 s of a split the publisher still seems to be in the tree. The holder's uplink
  was the one link left, so only that uplink could find them, by drawing the holder from the whole roster. With 8 nodes
  it misses for a minute about one time in six, and with 800 almost always. A simulation of 12 nodes took over 30 s in 17 of 20
  seeds. Drawing only from the tree would have improved the odds and kept the flaw. Now a round goes to the uplink every 15 s,
  and works both ways, which covers any claim that a tree link has missed for any reason: 0 of 100 seeds.
- **A large batch could never get its second copy.** A retry after 250 ms queued the claims again on the same link, and a Confirm
  waits for that queue to empty. With 16 copies of a test on one core, 11 had no copy after 30 s. Now none fails.
- **A claim was pending with nothing missing.** Its parent had come, and the worker that releases had not reached it. We could have
  let the checker allow that, but an agent can do nothing with such an answer. The read now accepts the claim.

Topic: Repair and readiness
