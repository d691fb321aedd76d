# 842. A piped crash was lost to a retraction that was dated ahead

**Found by** a model that tested the second fix for [741](741-piped-lines-dated-at-the-close.md), which caused it. An agent retracted with a clock 4 s fast. A new crash came through a pipe 1 s later, and the pipe closed after 5 more. The crash was stored as retracted.

**Cause.** The import asked whether the retraction was dated ahead only at the close, when its date had passed.

**Fix.** As a piped log's bytes come, the import asks for its agent's claims that are dated ahead (`importer/lookout.go`). A fault does not go before a retraction that was held by then. If the node could not be asked, it goes before none that is dated within 5 s after it.

**What was weighed.** Asking before each read would be exact, but a slow node would then hold up the program that writes the log. Asking once, at the start, would miss a retraction that is made while the pipe is open.

**Test.** `TestAPipedFaultGoesByWhenARetractionWasMadeAndNotByItsDate`, which gave the fault an `at` without the fix.

**Cost.** At most 20 small reads a second while a piped log is busy, and none while it is idle. If the node is down when a crash comes, and its agent retracts within 5 s, the crash counts again.

**What is left.** A node that is paused from the crash until the retraction's date has passed answers too late (`test/open/842`). Taking a slow answer as none was not tried: on a loaded node it would bring 741 back, which needs no wrong clock.
