# 4732. A copy under another ticket's number reopens

Found by a model that tested from outside, in the first fix of [4630](4630-a-copy-of-an-old-panic-reopens-and-counts.md). One panic was imported from under "Ticket 12", and after its resolve from under "Ticket 31". It counted twice.

**Cause.** A line before the panic that differed only in its numbers passed for proof of another run.

**Fix.** That line is no longer compared.

**Test.** `TestScripts/import-rerun`.

Topic: Importing
