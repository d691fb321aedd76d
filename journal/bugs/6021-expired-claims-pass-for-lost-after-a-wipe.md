# 6021. Expired claims pass for lost after a wipe

Found by a model that tested from outside. In a half-upgraded lab whose policy had ended, a wiped node took its expired claims for lost, and exports failed.

The cause, the fix and the test are those of [6020](6020-a-claim-that-was-given-up-stops-exports-again.md), with the last horizon in place of the operator's word.

Topic: Expiry
