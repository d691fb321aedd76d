# 842. A piped crash is lost to a retraction that was dated ahead

**Found by** a model that tested the second fix for [741](741-piped-lines-dated-at-the-close.md), which caused it. An agent retracted with a clock 4 s fast. A new crash came through a pipe 1 s later, and the pipe closed after 5 more. The crash was stored as retracted, and importing the file did not bring it back.

**Cause.** The import asks whether the retraction is dated ahead only at the close, when its date has passed.

**What was built.** As a pipe's bytes came, a reader asked the node for its agent's claims that were dated ahead, up to 20 times a second. A fault did not go before a retraction that was held by then. If the node could not be asked, it went before none that was dated within 5 s after it. That mended the first case, but not one with a paused node.

**Why it went.** Each look cost the agent's whole history ([900](900-each-look-scanned-all-the-agents-claims.md)), and a failed look undid a true retraction ([901](901-failed-look-undid-a-retraction.md)). Neither needs a wrong clock, so both are worse than this bug.

**Why 741's fix stays.** Without it, a crash that came before its agent's retraction undoes that retraction when the pipe closes, with all clocks true. This bug needs a fast clock, and a crash before the retraction's date.

**What was weighed.** Asking before each read would be exact, but a slow node would then hold up the program that writes the log. Asking once, at the start, would miss a retraction that is made while the pipe is open.

**Fixed** by [the node's record of arrivals](../design/arrivals.md). A fault goes before a retraction only if that is dated after it and has a later `accepted_at` too. It takes no further call. The test is `import-after-retraction.txtar`.

Topic: Clocks
