# 5931. A retry after a refill hides a lost claim from exports

Found by a model that tested from outside. A node gave a 201, was wiped and refilled. An agent sent an older claim again, both disks of the first were lost, and an export succeeded without it.

**Cause.** A node that starts empty cannot place its noted claim in the log, so any retry replaced the note.

**Fix.** The [list of stored claims](K6-an-export-after-two-disks-are-lost.md#a-later-claim-that-survives) keeps it, whatever the note says.

**Test.** `TestALostClaimIsNoticedThoughAnOlderOneWasSentAgainAfterARefill`.

Topic: Backups and exports
