# 477: A receipt named the copy, and not the agent's own report

**Found by** a model that tested the clients.

**How it showed.** Bo's log had Ada's report and then his own. He counted, but his receipt said `stands: false`, and his conclusion from its id counted for nothing.

**Cause.** A fault's later reports are published after its first, and the replies to them were dropped.

**Fix.** The receipt names the first of the fault's claims that stands. The same replies now decide its status: see [488](488-summary-ignored-later-reports.md).

**Test.** `TestAReceiptSpeaksForAllReportsOfItsFault`. Without the fix it got `claim-0 stored false a copy`.

**Cost.** None. A node that is catching up says of no claim whether it stands, so there the receipt names the first, with no `stands`.

Topic: The mesh
