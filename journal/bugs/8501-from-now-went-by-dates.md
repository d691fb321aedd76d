# 8501. `--from now` went by dates while its node was down

A pager that starts while its node is down must later tell what stood at its start from what came since. It took a finding for news if some claim was dated after the start.
So it skipped a bug that an import of last night's logs confirmed meanwhile, or agents with slow clocks.

| Option | Verdict |
| --- | --- |
| Give each event the time at which the node accepted its finding's last claim | Not built. Every event would pay a read, and a rise that comes from a link, a void or another finding has no such claim. |
| Replay the node's watch from the start's time, and page what it mentions | Not built. It needs a second stream and a sign that it has caught up, and a restore ends it with 410. |
| Page all that stands | It is what `--from now` is there to prevent. |
| **Open the watch as of the start's time** | Chosen. The node already records when it accepted claims, and a watch can already begin at any place in the log. The pager remembers what is named, and goes on as if it had been running. |

Unlike the question about the past that [the pager's design](../design/a-pager-reports-the-present.md) removed, this asks no peer and orders nothing between nodes.
A node that had been down for a day before the pager's start lacks that day's bugs as of the start, so they are paged. That is the side to err on.

## What went wrong

We expected an old bug that is seen again meanwhile to go unpaged now. It is still paged: a watch gives a finding's newest numbers unless later news overtakes them, and the rule of dates then applies.
That rule has to stay, for the case below.

## What was left (8501b)

A node that returns with an empty disk gets old and new claims alike in its first fill. The watch then begins at the end of that fill, and only dates tell what is new.
On three real nodes, the backdated bug was paged when the node kept its disk, and skipped when it did not (one run each). Only the other nodes know when they had what. [11408](11408-from-now-asked-a-node-that-could-not-know.md) ended this, and the rule of dates.

## Review

A model that had not written it started a pager for a stopped node of three, and then had a void, a drop or a restore of either of two exports come before its first answer.
It tried each plain, with `--joined --open` and with `--if`. Each paged the two backdated bugs and no old one, except with `--if` after the drop, which had taken their lone verdicts.
The test that no longer expects "skipping" wants the same page as before.

Topic: Watches and the pager
