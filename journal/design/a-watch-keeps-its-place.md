# A watch keeps its place, and a version only delays news

> Superseded in part by [A pager reports the present](a-pager-reports-the-present.md).

Topic: Importers, agents and the page

The pager promises to miss nothing. Models that tested from outside showed two ways in which it did.
A position did not outlast a power cut or a drop, and a pager that could not resume began at the head, so what rose and fell in between was lost.
It also put states in order by their versions, which can fall, so it threw true news away and inferred falls that never were.

Where a rule must choose between a missed page and a repeated one, it repeats.

## The rules

| Rule | Cost |
| --- | --- |
| A node tells only flushed positions, and tells one at once after a record or a drop. An event waits at most 0.5 s for its flush. | With one watch and 125 claims a second, 994 flushes in 8 s against 376, and a median delay of 2.5 ms against 1.2 (one run, of the first draft). After a slower flush, a power cut can still lose the place. |
| `~` before an event id starts a watch afresh at that place. | The pager writes its whole file at each such start. |
| An event id ends with the index's name, which vouches for a place whose claim has expired. | 5 bytes in each id, of a feed too. |
| After a rebuild, a place is known by its stamp, which is a position in the log plus the salt that it shares with a held neighbour. A watch's id also has that position, since the claims before a gap are numbered anew. | About 5 bytes in each id of a watch, and one more read of the index for each event. A foreign id of a watch passes if it falls in a gap and its stamp fits, which is under one in 3,000 of those. |
| A watch with no file remembers what stands, and goes on as a pager does. | Memory for up to 250,000 findings. Past that, or with `--after`, it ends at a 410. |
| One watch's events are in order, whatever their versions. Other news that seems old waits at most 15 minutes. | After a longer split, a moved pager reports that side's state. |
| A fall by a resolve that is later than all of the reported claims does not wait. | None is known. |
| A finding that is open after an unseen resolve pages. | A resolve that closed nothing repeats one page. |
| The node says when a thinned finding began. A replayed fall of one is believed only if it has a new resolve. | A fall by a retraction is lost, if it was undone in the gap. |
| A key has a digest of what its report says. | To go back a release in mid-report repeats that report under another key. |
| `/v1/standing` says when its answer is inexact. | After a refill, `--from now` may add pages. |
| A reader of a joined finding goes by its group, and a list keeps its first page's groups. | The list gets 422 if a group parts, or at a total's drop. |

## What failed

| Tried | Why not |
| --- | --- |
| Tell rises at once, and falls at full coverage or after a bound | A lagging node's old rise pages. A rough sketch failed 181 of the model's 200 histories. |
| Compare the last report with the present answer | It loses what comes and goes between two looks. A rough sketch failed 191 of 200. |
| Wait for the flush with no bound | A node whose flushes hang stayed ready, and its pager was silent (3767). |
| Give 410 for a lost past by default, with an option for the estimate | The last release's pager retried for ever (3766), and its node refused the option (3765). |
| Save a `~` id as the cursor | The last release took it for one to resume from, and lost a fall (3773). It has its own field. |
| Go on from the head in silence | A watch that used to exit hid its gap (3769). It warns. |
| A new name in the keys of each run | A start from a copy of the file repeated every later page under a new key (3764). |
| Page at any resolve that is new to a group | A link to an old, resolved finding paged (3760). |
| Take a list's leaders from its first page, and its numbers from now | A group that parted left a bug out (3763), and one that grew was listed twice. |
| Take only the present state from a thinned finding's replay | It lost a regression that came and went in the gap (4400). |
| Take any heartbeat to show that the watch had covered the time until then | One can lie unread for as long as a receiver is down. Only one that was waited for counts. This was reasoned, and not shown. |

## Left

- After a rebuild, an expired place is known only by a held neighbour from the same run of the node. With none, the watch warns, and a follower stops.
- A rebuilt or refilled node cannot tell a thinned finding from one that expired and was found again. If all of its claims are later than the pager's last heartbeat, the pager reports a fall and pages again.
- A program that reads a `~` watch sees a thinned finding's low counts, and must ask after it. Watches share their events, so the node does not mark a replayed one.
- A pager that is moved across a split can report that side's fall ([480](../bugs/480-one-order-for-a-findings-states.md)). The report's `connected` is then under its `roster`.
