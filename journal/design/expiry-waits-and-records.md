# Expiry waits for the lab, and records what it has shown

Five known bugs of expiry each had a case that failed on real processes at 0.5.0. Each had been left open as two histories that look the same, or as too costly. This entry says what was done about each, and about a report of the checker that proved wrong. Nothing here was measured at scale.

## A drop waits while over a tenth are away

**Problem** ([145](../bugs/145-split-lost-both-witnesses.md)). The larger side of a long split dropped its lone witness, so a bug that two agents had seen never counted 2.

| Option | Outcome |
| --- | --- |
| Wait for every node, while disks have room | Built earlier. With one dead node of six no cut came, and a large lab always has a dead node. |
| A shelf of dropped observations | Built earlier. It failed for two nodes of five, and kept expired text. |
| Wait while over a tenth are away | Taken. |

The earlier entry refused the third, since a site that stays away then fills the disks. That is still so. But a refused publish can be sent again and a dropped witness cannot be had back, and an alert now fires at once, which leaves the operator the time that the disks take to fill.

A node is away if it is neither covered nor in this node's trees. The prototype went by coverage alone. No watermarks pass in a heal or between cuts, so by reading, that would have restarted the wait and fired the alert while all were there.

**Cost.** A lab of under ten expires nothing with one node down. Five of the simulation's tests failed for that, and a dozen on real processes needed `--now`. The fault tests with under ten nodes no longer drop during a split. Those that run with `-long` have 12 or 16, and still do for one absent node.

## A cut names when the longest absence began

**Problem** ([4190](../bugs/4190-under-a-total-a-returning-node-reopens-a-fixed-bug.md)). Under a total, the resolves that stayed for an absent node had a 32nd of the total, and the rest went.

Every resolve since the absence began now stays, and the total is raised by what that keeps. Three ways to say "since":

| Option | Against it |
| --- | --- |
| The time of the oldest watermark | A resolve may be dated back to its fix, so one that is signed during the absence can be dated before it. |
| Keep the last cut's value while any node is away | In a large lab absences overlap, so it would never move. |
| The horizon at the oldest watermark | Taken. No claim can be dated before it. Each node remembers its horizons since then. |

A node that has restarted has no watermark of the absent one, and takes the last cut's value. The number has the place of the count of absent nodes, since a fourth number in the store's note would read as a span. The cut's level tells the two apart. Below level 5 the old share holds, since a node of 0.5.0 would drop what the others keep, and then fetch it back.

A resolve now closes only the sightings that it lists, or those of older code. So the first case, whose sightings the resolver had never seen, reopens the bug with or without a total. What is left to protect is the sightings with a `built_at`, and relays of listed ones.

## The manifest has a cut before readers see it

**Problem** ([5964](../bugs/5964-a-kill-undoes-a-drop-that-readers-have-seen.md)). A kill just after a drop brought the claims back for a grace. Holding reads until the drop was durable had cost 2.2 s on a slow disk.

The cut is now saved in the manifest first, which delays the drop and no read. A node that starts with its store behind that refuses reads, tells its peers that the cut is in force, and drops again without any wait. If it was killed between the two, it drops where it had the right to and had not yet shown it. A disk that refuses the save still drops, or it could never make room, and so it keeps the old fault.

## A stranded claim says so

**Problem** ([158](../bugs/158-cut-off-node-takes-a-claim-on-an-expired-parent.md), [3524](../bugs/3524-a-holder-that-slept-says-pending-for-good.md)). A claim whose parent had expired read `pending` for ever. To discard it would lose what a restore could complete.

It stays, and reads 410 `parent-expired`. To count such claims by reading the pool would cost a status up to 1 GiB of reads, and their own clocks would miss a young claim on an old parent. So the pool notes the second of the parent that each waits under, for 4 bytes beside 93. That is its latest missing parent, so a claim is stranded once all are old.

## `--keep-verdict`

With no fault at all, two witnesses that come further apart than the horizon never meet. `--keep-count 1` would keep every finding. The new flag keeps the sightings of one verdict, and not their relays, until the far horizon. The marking lists them from the catalogue's 24-bit verdict numbers and reads no claim, so a verdict that shares the number is kept too, on every node alike.

## The checker was wrong about a finding that starts again

On starved cores `TestExpiryWithinTheGrace` reported a finding that "ends with count 1, and would have 0 with its expired claims". The first guess was that a drop had taken a decider. The history showed otherwise:

| Second | Event |
| --- | --- |
| 19.3 | One agent reports the run `job-2` in a finding that has no other claim. |
| 26.6 | The horizon passes it, and the finding goes whole. |
| 31.0 | The finding starts again. |
| 47.9 | Another agent reports `job-2` there, and then concludes from that in a second finding. |

The checker already excused the first finding. But to judge the second it put back the expired claims of every finding, and so took the root for a copy. It now leaves out those of a finding that may have gone whole. `TestAConclusionMayRestOnAFindingThatStartedAgain` has that history, and one in which the root's finding was only thinned, which it must still report.

Topic: Expiry
