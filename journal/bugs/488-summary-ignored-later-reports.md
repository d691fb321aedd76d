# 488: The summary said `stored` whatever became of a fault's later reports

**Found by** a model that read the importer.

**How it showed.** Only by reading. If the node lost its peers after a fault's first claim, the later ones were on one disk, and the import said `stored`.

**Cause.** That of [477](477-receipt-named-the-copy.md): their replies were dropped.

**Fix.** A fault or result is `stored`, in its receipt and in the summary, only if all its claims are.

**Test.** `TestAReceiptSpeaksForAllReportsOfItsFault`. Without the fix it got `1 stored, 0 local` after two `local` replies.

**Cost.** None.

Topic: Importing
