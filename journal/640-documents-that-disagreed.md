# 640: The documents disagreed

**Found by** a model, in an earlier check. Where two pages disagree, the system should keep the stronger promise. It does not in the first row, which is **open**.

| About | What the system does |
| --- | --- |
| A node under 45% in a heal | It stays ready, as protocol.md says, where api.md and promises.md say that it refuses. Four nodes that healed 600,000 claims on one core gave 200 at "1 of 4". The header is true. |
| `stored` in a lab of one | 201 with one copy, as api.md and promises.md say. The README's first promise lacked that exception, which was a slip. |
| What the digest covers | All records but addresses and retirements. api.md named only enrolments and revocations. |
| A stream's 410 | A store that was wiped, restored or upgraded, or claims that expired unread. api.md lacked the upgrade. |
| The reserve | 2 MiB, and as much again for each 256 MiB of log. One page had the first term, and one the second. |
| A lost pool | A node that notices [fetches its own claims back](130-damaged-pending-claim.md), which was the stronger promise. |
| Counts and clocks | "First" goes by id, so a clock can matter. The guide no longer says otherwise. |
| A void's end | Both were right. The command leaves `--until` out, and the record includes its `until`, which is a microsecond earlier. records.md now says so. |
| Two metrics that api.md lacked | `TestEveryMetricThatIsServedIsDescribed` holds the page to what a node serves. |

No fix was tried for the open row. To refuse under 45% would have every node refuse all reads throughout a long heal, which [was itself a fault](answering-in-a-heal.md); keeping both needs watermarks that pass a backlog.
To answer 202 in a lab of one would be a small change, but a program that waits for 201 there would wait for ever. No answer could make one disk survive its own loss.
