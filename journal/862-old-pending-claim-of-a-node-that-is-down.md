# 862. One lost disk takes a pending claim whose node is down as the horizon passes (open)

**Found by** a model that read the core, and shown by another on three nodes. A claim got 202 `pending` with two copies. Its node lost its disk, and stayed down until the horizon had passed the claim. All three nodes then gave 410 for it, in two runs of two. When the disk was lost ten seconds after the horizon had passed, two nodes still held it.

It takes a policy, a claim that still waits when the horizon reaches it, and a node that is away then for over a grace and never returns with its disk.

**Cause.** A mere copy goes with the horizon, and [195](195-old-pending-claim-had-one-copy.md) has only the claim's own node make a lasting one.

**No fix was built.** These were weighed by reading only:

| Option | What is against it |
| --- | --- |
| Keep all mere copies | They never leave the pool, even when their claim was purged, or was accepted and expired, while their holder was away. |
| A holder adopts its old copies when their node is absent from a cut | Likely right, but it is a new rule of the cuts, and a split makes such copies lasting too. |
| Make the first copy lasting | A purge on the claim's node would no longer do, with any policy or none. |

**Case.** `test/open/862-old-pending-claim-of-a-node-that-is-down.py`.
