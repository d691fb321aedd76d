# A pager reports the present

Topic: Importers, agents and the page

Bugs 409, 480, 3761, 3770, 4157b, 4271c, 4692, 4694, 5032b, 5903, 5904, 5966, 7005, 7006, 7008 and 7201.

## The problem

The pager promised to miss nothing. So it replayed a node's history, from an old place where it could (`~`), and put states from different nodes in order by their versions.
Neither can be done in general. Expiry takes claims out of the replay, and the two sides of a split have no order. Each round of patches added a guess
(`cameAlone`, `cameWithMember`, `mayBeMadeUp`, `mayBeOvertaken`, `closesAll`, `beganAgain`), and outside tests then found a history that it got wrong.
The node guessed too: which claims a restore had brought, and what had stood at a past time, for which it asked its peers.

## Options

| Option | Outcome |
| --- | --- |
| One more guess for each bug | Rejected by the record above. The fix of 4242 made 4692, and that of 3655 made 4694. |
| **Report the difference between the memory and the present**, as Alertmanager does | Chosen. A prototype of 150 lines ended six of the cases. It gives up what rises and falls unseen. |

An event is only a reason to ask. One call, `/v1/findings/{id}/standing`, answers from one snapshot: whether the finding stands, its group and leader, its rivals, and its open sightings.
The pager no longer knows how a threshold is met, or what a resolve closes.

## The parts that took a choice

| Question | Tried or considered | Chosen |
| --- | --- | --- |
| Was it a regression? | The prototype compared the sightings' times with the resolve's, which is the node's rule over again. A call for each of eight claims takes eight round trips, in different snapshots. | The question carries the remembered ids, and the node counts those that are open and closed. If none is either, as after retractions, any later resolve counts, or that regression would be missed. |
| When is all named? | The old pager guessed from a pause in the events, and its questions then starved them (7005) or overtook them (7006). The prototype asked after everything at each start. | The watch says so, with one event. [An earlier entry](paging.md) rejected that as API for one caller. It also makes `--from now` exact with no past. |
| A fix that is dated before later sightings | The finding never falls, so a plain watch is silent. A running pager would say nothing, and a moved one would page. | A watch with hints sends each new resolve of a standing finding, so both page. |
| A start with no place | The first draft asked only where the count, the group or `resolved_at` differed. That missed a regression whose resolve was dated before an earlier one. | With `--open` it also asks, when idle, after each finding whose version has changed. |
| An import into a joined bug (5904) | Looking ahead, as other watches do, is no help: when the claims come newest first, each changes the group's oldest finding, and so is news. Comparing only the two ends of a step loses a change that the pager's question saw in between. | A watch with hints sends the group's state once for each snapshot that touched it, changed or not, and the pager compares. A watch without hints stays exact, and slow there. |
| `--if` | In the node's watch, a second threshold would have to go through every shared effect. Polling the held findings costs a question for each crash that is not exploitable. | A second watch, on the condition. It names the few bugs that can stand, so such a pager keeps no place. A link between a crash and a subject that has only the verdict changes neither's numbers, so hints tell of it. |
| A proxy's 404 | The old pager told it from the node's by a header. | The question never gets 404. A finding that is not held has fallen. |
| A node that knows the saved place, but not a later report | Two nodes that accepted the same claims in the same order share event ids. | Each report adds its finding to those that are asked after at the next start. |

On the node a restore ends the watches that have yet to pass it. That took with it `~`, `/v1/standing`, the peers' exchange about the past, and the holds' watermarks.

## Results

Each is one run of the bug's own case on real processes, on a busy machine.

| Case | Before, as its report gives it | After |
| --- | --- | --- |
| 7005: 201 missed pages, 30 ms from the node | 55 in a minute | All in 12 s |
| 5904: a new bug after 20,000 runs of a joined one | 10 to 45 s | 0.2 s |
| 5966: the fall of an expired finding with a node down | 15 minutes | Within the case's 30 s |

## What it costs

Each report takes one round trip, and a fall 5 s. `--from now` on a node that is down skips what is confirmed until the node answers, where it used to page that. (Superseded by [8501](../bugs/8500-the-new-pager-missed-or-repeated-pages.md), which also widens the rule for a regression.)
