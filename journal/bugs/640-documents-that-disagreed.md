# 640: The documents disagreed

**Found by** a model, in an earlier check. Where two pages disagree, the system should keep the stronger promise.

| About | What the system does |
| --- | --- |
| A node under 45% in a heal | It stayed ready, as protocol.md said. See below. |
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

Four nodes that healed 600,000 claims on one core gave 200 at "1 of 4". The header was true, and protocol.md allowed it: no watermarks pass while a backlog is pulled, so a node stayed ready on [signs of progress](../design/answering-in-a-heal.md) instead.
But such a node can lack any claim, its own side's included, for as long as the heal lasts.

Two promises meet here, that no read is answered under 45% and that a heal refuses none. To keep both needs watermarks that pass a backlog, and
[the reasons against those](../design/answering-in-a-heal.md#connected-still-falls) still stand.

**A fix that we took out again.** In cf82675 a node refused reads whenever it was under 45%, and the signs of progress kept only its place in the trees and cuts. The case held.
With 16 simulated nodes and a backlog of 8 s, the mean node refused for 6.7 s, and six scenarios that forbid refusals in a heal had to assert less.

A model that read that fix then brought one node back from a cut with 48,000 claims, over a link of 2 Mbit/s. In a lab of twelve, 5 idle and fully connected nodes refused reads at once, one for 38 s. That is bug 550 again: the slowest
link stopped the rest. The old bug is the lesser, since each such answer says how little it covers. So we undid the fix, and gave the six scenarios their assertions back.

Another model checked this, and built nothing. A node that is under 45% in a heal can only refuse or answer, so keeping both promises needs its coverage not to fall. That takes a watermark which leaves the backlog out, and
it would be false as soon as a covered node had acknowledged a claim that cites the backlog. Any rule that refuses instead is open to the slowest link, since one node's backlog stops the watermarks of all behind it.

**Fixed** by [receipts](../design/receipts.md), which let a watermark pass a backlog. The rule that kept a node ready under 45% is gone.
`TestEachNodeCoversItsOwnSideThroughAHeal` and `TestANodeThatLacksAClaimOfItsSideRefusesReadsAndStopsNoOther` hold both halves.

Topic: The API, clients and the page
