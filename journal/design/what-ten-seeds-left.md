# What ten seeds of the long expiry test left open

The seeds ran at 3b9063f ([checking-conclusions.md](checking-conclusions.md)). Three of their puzzles had one cause.

## Honest peers were shunned

The logs had "Confirmed is out of place" 82 times and a signature that did not match once. Four children of one root gave the first within 15 ms, about when the policy
was signed again, which pointed at records.

A link had one flag for "a job holds me", and one slice for the blocks that such a job unpacks. That was sound while each such job began with a frame and stopped the link's reader.
At 3b9063f a Confirm on a tree link waited behind the inbox and ran later, with the reader free. If records came meanwhile, their job cleared the flag, and a second Confirm
started beside the first. The two shared the slice, so one block could get another's signature, and they could answer in either order. An answer does not name its question,
so two of equal length that changed places would have been believed, and might have acknowledged a claim with no second copy.

`TestRecordsAmongSecondCopiesShunNobody` (e7e48eb) failed at 3b9063f in 12 runs of 15: 8 for the signature and 4 for the order. Second copies have since moved to links of their own, with one
queue at the keeper, which removed the cause by chance; the test passes there. The simulation had missed it because it stopped the reader for every such job. It now fails
if two jobs hold a link, and wipes each frame once nobody keeps it. The expiry tests fail if any node calls a peer misbehaving.

Wrong guesses: that a deferred Confirm still lay in the reader's buffer (it was copied), and the vector verifier (the library checks whatever that turns down).

## No cut for 60 s

In that seed a node shunned the root for a minute, as above, and led a tree of five beside the other eleven. Such trees keep level by pulls. Being apart is not enough for a stall:
8 real nodes that were barred from joining cut every 2 to 6 s. With 16 and a restart now and then, gaps reached 22 to 25 s, and a log of each sign of a heal showed why.

A node that seeks a turn treats any pull of over 64 claims as a backlog, and each backlog prolonged its search by 3 s. The other tree always has 64 claims to give, so a search
that had begun need never end. Each of those pulls also told the tree of a heal, and cuts wait a minute for a heal. That the seed itself went this way is inferred: its logs have the two trees, but no pulls so small.

A backlog is now *routine* while it has brought at most 4,096 claims, is under a second old, and its peer's watermark is under 5 s old. It neither prolongs a search nor shows a heal (09e2c22).

| Simulation, two trees, after one large pull; 6 labs and 2 seeds | Runs still recovering after 50 s | Longest of the others |
| --- | --- | --- |
| Before | 7 of 12 | 40 s |
| Routine pulls prolong no search | 0 | 16 s |

With both halves of the rule `TestTreesThatCannotJoinDelayNoCut` sees no heartbeat that tells of a heal, where it saw 10,000 to 13,000 on each of four seeds.
We did not shorten the minute: that would have hidden the endless search, which also kept claims off the trees and the window of flow control wide.

## Expired claims that came back

**A node with an old disk marked before it had refilled.** It judged 1,804 claims fewer than the others, too few to make it mark again, so it kept them all and the lab took 825 announcements back.
The checker had been taught to excuse any return after any lost disk (222b9e2). Now a node that is not ready marks only once it has pulled from a peer at that cut, and the excuse is gone (09e2c22, ed746eb).
In the simulation 262 claims came back before, and none after. The price is that such a node pulls and marks one after the other.

**A leader that is cut off spares more than its one-copy claims.** It knows them only as "from this position on", sampled every 3 s, so it also spares its own claims of up to 6 s before.
They go one cut later. Knowing them exactly would take a look-up for each publish that times out, and care for those that are pending, in a rule whose error now lies on the safe side.
We left it, and the checker allows a return if the claim, or one that can need it, is within 7 s of a one-copy answer from the same node.

**The parents of a claim that stays pending** go and come back at every cut, on all nodes but its own. It follows from two rules: the node spares them, and nodes at one cut take the union.
Nothing is lost, but for a moment another node says that they have expired, and its feed then repeats them. This is not mended. We thought of three ways, and built none:

| Way | Why not |
| --- | --- |
| Do not spare them | The claim could never be accepted once its missing parent came. |
| Keep whatever was taken back last time | Nobody would know when to let go. |
| Send the awaited ids round with who has marked | Right, and the one to build. But the pool may hold a gigabyte, so the list needs a limit or a pull of its own, and a new field on the wire. |

## The audit of buffers

At 0d4f514 we overwrote each recycled buffer (frames, Supplies, the log's read buffers and the API's) and built the program with the race detector. The tests of the mesh, of publishing and of
the HTTP server passed, and so did the expiry tests through crashes, splits and drains on real processes, with no race. The index's buffers were not overwritten.

## Two roots refused publishes in a split

This came from 800 nodes, and not from the seeds. Each root refused for 13 s, until it had a new uplink. A root has only one, in the other tree, and a node that is short of processor
and has no news from an uplink takes the lab to be overloaded. But a root's own children are news. It now counts them so while its tree has over a quarter of the lab; with fewer, the fragments of an overloaded
lab would each take themselves for well. In the simulation a root that stalls for half of its time refused 42 to 125 publishes in a split on three seeds, and now none. It has not been tried on 800 nodes again.

## What was still open at 6347e20

Expired claims sometimes came back: in two long seeds of ten on d5bfaaa, and in one run of four of `TestExpiryWithinTheGrace`. We had two guesses, that `drain` adopts mere copies and that a rebuild
brings dropped records back. Both proved to be parts of one cause, and the short test had another. [expired-claims-that-came-back.md](expired-claims-that-came-back.md) has both. It also mends the two things
that are left above: what a leader spares, and the parents of a claim that stays pending.

Topic: Expiry
