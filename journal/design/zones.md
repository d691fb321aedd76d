# Zones: a 201 that outlasts its site (bug 1022)

## The problem

A keeper over 8 ms away is replaced by a near spare, so in a lab of several sites both copies of a 201 lay in one. A site that was cut off went on
answering 201. On 30 processes in three sites, at 1,333 claims a second, a site that was cut off for 10 s and then destroyed took 3,130 and 3,217 such claims
with it (two runs of 0.3.0), and left about 1,900 others waiting for them.

## What was built

A node announces `zone` in its address record. One function, `suits` in `copies/placement.go`, already decided whose word counts for a publish, a record, a pending claim's audit,
the handover behind an import, and a drain. Teaching it zones covered them all. The same fault then lost no 201 in three runs, one of them with the first root's site, and the other sites refused nothing and gave no 202 `local`.
With the rule taken out, `TestAZoneIsCutOffAndThenDestroyed` lost 625.

| Question | Chosen | Turned down, and why |
| --- | --- | --- |
| Zones are set, and the record is not signed | Nodes use them all the same, and answer 202 if no other zone can be reached. A peer with no zone still counts. | Falling back to a 201 in the same zone: that is the very bug, in the one case where it matters. Waiting until every node has a zone: one newcomer without would switch it off for all. Counting only labelled peers: during the roll, the first node of the second zone would hold the whole first zone's copies. |
| What the record adds | A node with no zone neither gives nor takes a second copy, nor starts. A lab that is down to one zone, or one node, gives no 201. A drain needs two zones. | A way to undo it. A 202 and a warning are the truth about such a lab, and relabelling ends them. |
| Below level 3 | The zone is announced. 0.3.0 passes over a field that it does not know, which `TestZonesAreAnnouncedBesideTheLastRelease` holds it to. | Holding it back until `finalize`, which needs a second announcement and protects nothing. |
| A node changes its zone | Any node for which some peer's copy counted, and now would not, doubts its whole log, as at a retirement. The other end of each pair sees the change too, so a node need not remember its own last zone. | Doubting at every change of zone: labelling 1,000 nodes would set off 1,000 handovers on each. |
| A drain | Its two holders must differ from each other, and may share the zone of the node that goes. | The publisher's rule, under which no node of a two-zone lab could find two holders. |
| `retire` leaves one zone | It warns, and goes ahead. | Refusing: after the loss of one zone of two, retiring is how the rest gets its majority back. |
| `cluster init` with zones | It signs the record. | |

An export carries the record. So a lab that is founded again and restored requires zones too, and its nodes warn until they have them.

## Answering 202 at once

A node in a zone that is cut off would hold every publish for 2 s. It now stops waiting when no other zone has given a sign for 1 s, and a try has then failed for 1.5 s.
From 3 s into the cut a 202 took 0 to 1 ms at the median, and 5 to 17 at p99.

| Sign of being cut off | Outcome |
| --- | --- |
| No other zone in the trees (the prototype's proposal) | Not built. It takes 5 s in a silent cut, and is always true with `--no-tree`. |
| The last publish timed out | Not built. The first publish after any quiet spell still takes 2 s. |
| Stale watermarks alone | Takes quiet zones for lost: `TestQuietZonesAreNotTakenForLost` fails with the probe switched off. |
| **Watermarks, answers and new links, and then a probe** | Kept. |

The 202 does not wait for a near peer's flush, as the prototype proposed. It promises one disk either way, and the keepers are sent the claim at once.

## What seeds found

The first version passed on real processes, and failed 4 seeds of 60: a node outside the lost zone gave 202s for up to 2 s. There were two causes.

- It had no link to the third zone. Its nodes had started a moment later, and a failed dial keeps a node from being a spare for a minute. Such a zone is now tried anyway, less and less often.
- It had three links into the lost zone, and tried each for 350 ms. One late peer now puts its whole zone last.

With both, 100 seeds pass. Four of the switched rules passed their first scenarios when off, by luck of placement, and got sharper ones.

## What a 201 costs

Twelve processes in three zones, 1,333 claims a second, tmpfs, on a machine with five or more runnable threads for each core. Each figure is the range over the zones, in ms, and over two or three runs.

| Round trip between zones | Median | p99 | With eight Confirms on a link: median | p99 |
| --- | --- | --- | --- | --- |
| 1 ms | 3-4 | 18-25 | not used | |
| 30 ms | 43-49 | 65-104 | 41-42 | 61-64 |
| 140 ms | 191-239 | 262-350 | 156 | 206-307 |

The floor is the round trip. A link allowed two unanswered Confirms, so on a busy node a claim first waited for a turn. Eight are now allowed where the lab requires zones and the peer is over 8 ms away (one run).
0.3.0 drops a peer that sends a third, which is why that waits for the record. With sites 30, 80 and 140 ms apart and two Confirms, the near two took 33-42 ms and the far one 108-117: each finds its nearest.

A lab without zones pays nothing. Forty simulated nodes under load, with a root killed, delivered the same messages at the same instants before and after the zones commit, on each of four seeds.

## Claims that cite a lost one

Only 202s are lost now, but an agent elsewhere may have cited one. That claim stays pending, with its second copy, and is never dropped on a guess: the zone may only be cut off.
`echomem pending missing` lists the parents at the bottom of such chains. The same request, under the same key and with the same `at`, makes the same id, so a node that is rebuilt from its bundle can release them. After a rekey it cannot, and they must be purged.

## The warning

A node warns if a tenth of the peers that it has dialled are over 8 ms away, by the least round trip that the kernel has seen to each. One far peer would do in a small lab,
but in a large one a single slow handshake may be the only sample for hours. Zones are not guessed from distance: two zones of one region are 1 ms apart.

Topic: Publishing and load
