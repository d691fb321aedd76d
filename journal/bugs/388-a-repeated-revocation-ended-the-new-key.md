# 388. A revocation repeated across a split ended the name's new key

Found by a model that read the fix of [215](215-what-escapes-a-revocation.md), which caused it.

## How it showed

An agent was revoked on both sides of a split, as the guide advises, and then enrolled again on the first. At the heal its count fell from 2 to 1, and its new token got 403.

## Cause

A revocation covered every enrolment that followed nothing as late as the revocation itself. The new enrolment followed the first revocation, and the second was later.

## Fix

A revocation now says what it follows too: the last founding or revocation of that name that its signer knew. Besides all earlier enrolments, it covers those that follow nothing later than it does.
So a rekeying that knew of no revocation is still covered, and a key that was signed to undo one is not. This is still a function of the two records, so withdrawals only grow.

An enrolment's number also stands for its node's revocations. So a revocation's is raised to that of each enrolment that it is known to cover. Otherwise every agent on a node that had once been revoked would escape again.

| Option | Why not |
| --- | --- |
| Undo the fix of 215 | A key that was replaced on the other side of a split would escape `revoke` again. |
| A revocation follows the last one of any name | Revoking two agents on both sides brings the bug back for the second. |
| Drop the comparison of `issued` | A `revoke` that is run after the new enrolment may be meant for it. Ending a key is the safer mistake. |

## Test

Without the fix, `TestARevocationRepeatedAcrossASplitSparesTheNewKey` printed "the agent's second revocation ended the new key", and the same for a node. `TestANameThatWasEnrolledAgainIsRevokedLikeAnyOther` holds the part that must not change.

## Cost

A revocation is 10 bytes longer. One that is repeated after the new enrolment still ends it, as in release 6bb436f. One number for two kinds of revocation let an agent escape either, which [253](253-a-moved-agent-escaped-its-revocation.md) ends.

Topic: Running a lab
