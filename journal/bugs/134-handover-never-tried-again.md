# 134. A handover that met one error was never tried again

Found by a model in an earlier reading of the code. If listing the pool failed, the request stayed open with nothing due. The node makes one such handover at a time, so the gauge never fell, and no later lone claim was handed over.

The work on cuts had mended it: a failed listing is due again after 1 s. A drain still lists in that way, and `TestADrainedPendingClaimOutlivesCuts` injects the error. The node's own listing is now [the audit's](131-pending-claims-second-copy.md), which keeps no state for a failure: the claims still count as lone, so another is due. `TestAnAuditThatCannotReadThePoolIsTriedAgain` covers it. Neither costs anything.

Topic: The mesh
