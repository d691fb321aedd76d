# 5880. A pending retraction in another finding refuses a retry

Found by a model that [traced the alarms of `test/outsider`](../measurements/tracing-the-outsiders-alarms.md). After a power cut, three retries got the 410 of [K47b](K47b-a-refilled-node-refuses-an-overtaken-retry.md), though their agents had retracted no statement in those findings.
The manual and the message both say "in that finding". The claim is refused openly, and the message's ways out are those of K47b.

**Cause.** Each agent had since sent a retraction that was pending. The node cannot know the finding of such a retraction, so `Pool.Times` takes it to be in all.
By reading, a retried retraction whose parent is unknown is refused in the same way for any later statement of its agent, and for none if it is over 10 s old.

**Not fixed, and no fix was built.** Until the parent comes, the node cannot tell this from K47b's history, in which the retraction is in that finding.

| Left to try | Against it |
| --- | --- |
| Give 503 until the parent comes | It may have gone with the disk, and the retry then never ends. |
| Keep the request's time | If the agent's clock is slow and the finding proves the same, a new observation is withdrawn in silence. |
| Have a retraction name its finding | It changes the request and the block. |

`test/outsider` does not excuse it, so a run can report `horizon` as broken. Its case is in `test/open`.

Topic: Counting
