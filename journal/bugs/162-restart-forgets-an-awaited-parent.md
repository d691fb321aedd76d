# 162. A restart forgot a parent that a pending claim waits for

Found by a model that read the fixes and tried to break them, at 66d836f.

## How it showed

A node that was away held an acknowledged parent, and a peer its pending child. The horizon passed the parent, the running nodes restarted, and the node returned. The parent then read 410 everywhere, and the child waited for ever.
The same happened with no restart if 1,024 older parents were awaited anywhere in the lab, which one agent can arrange in two requests.

## Cause

The list of [153](153-returning-node-dropped-an-awaited-parent.md) says what a cut spares, but it could shrink while that cut was in force. It was in memory alone, and a node that starts at the cut does not mark again. And each merge kept only the first 1,024 entries.

## Fix

What a cut spares never shrinks.

- It is stored in the cut's note, in the same commit as the drop. So every node at the cut tells it from its first Hello.
- An entry is a span of ids. A list that would pass 1,024 joins the spans that are nearest in time, and so covers more than it must, but never less.

| Other way | Why not |
| --- | --- |
| Work the list out from the pool at each start | Only the child's node would know. After a power cut, the node that comes back can pull from another peer and drop within 100 ms, before that one is up. It also reads the whole pool again. |
| A fair share of the 1,024 for each agent | It stops one agent from crowding out the rest, but an honest one with more still loses parents. |
| No bound, and each link is sent the list once | A full pool can await millions, and a Hello does not know what its peer has heard. |
| A Bloom filter | It keeps claims of every age once it is crowded. Spans keep only those near the awaited ones. |

## Tests and cost

Without the fix, `TestAnAwaitedParentOutlastsARestartOfTheLab` and `TestAnAwaitedParentIsNotCrowdedOutByOlderOnes` each printed "1 of 1 acknowledged claims are gone". `TestAwaitedStaysShortAndLeavesNoParentOut` covers the merge.

Past 1,024 parents, old claims that lie between two near ones stay until the pending claims are accepted or purged. An agent can use that to keep claims, as it can by citing them. The dry run does not foresee it.
The note grows by 28 bytes a span, and a heartbeat by a byte a span and about 9 more for a joined one. A cut that an earlier build made has no stored list, so it has none until the next.

Topic: The mesh
