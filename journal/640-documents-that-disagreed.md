# 640: The documents disagreed

**Found by** a model, in an earlier check. Where two pages disagree, the system should keep the stronger promise.

| About | What the system does |
| --- | --- |
| A node under 45% in a heal | It refuses reads, as api.md and promises.md say. See below. |
| `stored` in a lab of one | 201 with one copy, as api.md and promises.md say. The README's first promise lacked that exception, which was a slip. |
| What the digest covers | All records but addresses and retirements. api.md named only enrolments and revocations. |
| A stream's 410 | A store that was wiped, restored or upgraded, or claims that expired unread. api.md lacked the upgrade. |
| The reserve | 2 MiB, and as much again for each 256 MiB of log. One page had the first term, and one the second. |
| A lost pool | A node that notices [fetches its own claims back](130-damaged-pending-claim.md), which was the stronger promise. |
| Counts and clocks | "First" goes by id, so a clock can matter. The guide no longer says otherwise. |
| A void's end | Both were right. The command leaves `--until` out, and the record includes its `until`, which is a microsecond earlier. records.md now says so. |
| Two metrics that api.md lacked | `TestEveryMetricThatIsServedIsDescribed` holds the page to what a node serves. |

To answer 202 in a lab of one would be a small change, but a program that waits for 201 there would wait for ever. No answer could make one disk survive its own loss.

## Under 45% in a heal

Four nodes that healed 600,000 claims on one core gave 200 at "1 of 4". The header was true, and protocol.md allowed it: no watermarks pass while a backlog is pulled, so a node stayed ready on [signs of progress](answering-in-a-heal.md) instead.
But such a node can lack any claim, its own side's included, for as long as the heal lasts.

Two promises met here, that no read is answered under 45% and that a heal refuses none. A fault may cost time and never a right answer, so the first is kept. To keep both needs watermarks that pass a backlog, and
[the reasons against those](answering-in-a-heal.md#connected-still-falls) still stand.

**Fix.** One flag had two jobs. *Ready* now means only that a node answers reads, and needs 45% at all times. The signs of progress keep a node *seated*, which is what the trees, pulls and cuts go by, so a heal runs as it did.
To delete the rule outright would have had nodes that lapse stop announcing the heal's progress, refuse to be uplinks, and pull again before they mark. That was not tried.

Without the fix, `TestInAHealANodeAnswersJustWhileItCoversEnough` found that "rank 3 answers at 6 of 16". It also fails if a node refuses while it covers enough.
Six scenarios of the simulation had asserted that no node refuses reads in a heal. They now assert that none loses its seat, with their limits and loads unchanged.

**Cost.** It is large. Once a backlog has taken over about 4 s, nodes refuse reads until it is in and their links have been compared. With 16 simulated nodes and a backlog of 8 s, the mean node refused for 6.7 s. The same goes for a
backlog that one returning node brings to all, and for the nodes that have dropped to a new cut while over 55% still mark for it. Publishes go on, and `stale=true` gives the answers that were given before, with the same header.
