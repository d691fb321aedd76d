# 4037. After an image a retry undoes its retraction

Found by a model that tested from outside. After a disk is put back from an image, a lost 202 that is sent again becomes another claim, and undoes its
agent's retraction (3253).

**Steps:** as 3253, but the node's ext4 disk is unmounted and put back from an image, in place of being wiped. The node was cut off, and gave 202 for
a second observation. Once it is back, the agent retracts, and then sends the lost request again with the same default_at.

**Right:** that is the same claim, and the count stays 0. A refusal would be right too, as after a wipe.

**Promise:** "All attempts with one default_at name one claim, however late they come." A13.

**Cause:** save in internal/mesh/state.go sets RefilledAt only for an untrusted disk. An Unproven one is Trusted, and peers saw no later epoch of it.
CONTROL remounts the disk as it was.

**Fix.** A disk that may be an image counts as refilled at the node's start. The cost is availability: a reboot looks the same, so a request from before it that never arrived gets 410 if its agent has since retracted or observed in that finding.

**Test.** `TestADiskThatMayBeAnImageCountsAsRefilledAtItsStart`, with `TestARequestFromBeforeARefillIsNotMovedPastARetraction`.

Topic: Counting
