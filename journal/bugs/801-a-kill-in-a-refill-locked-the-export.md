# 801. A kill during a refill locked `export`

Found by a model that tested the operator's tools.

**How it showed.** A wiped node was killed while it refilled. It came back with every claim, yet `export` said that it had lost 506, after about 4 kills in 10. Only `--assume-ready` ended that. Nothing was lost, but backups stopped.

**Cause.** The count of lost claims is lowered in `flushed` after the claims are in the log. Those that a kill caught between the two writes were replayed, and never counted.

**Fix.** `flushed` also says how much of the log the count allows for. A start counts the rest.

**What failed.** The first form counted all of that rest. An older test showed that after a power cut the node's own new publishes then made up for lost claims, and the count fell from 51 to 0.
The log does not say which claims were signed here, so a start now counts only those that are no later than the latest claim from before the loss.

**Test.** `TestLostClaimsThatReachedTheLogAndNotTheReceiptAreBack` puts an earlier `flushed` back. Without the fix it gave 20 lost for 3. In the first case, 36 kills then left every export working.

**What remains**, by reading. A backdated publish in the last second before a power cut can pass for a lost claim. After two losses in a row, a claim from between them can still go uncounted.

**Cost.** `flushed` is 8 bytes longer.

Topic: Backups and exports
