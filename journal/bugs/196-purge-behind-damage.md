# 196. A purge took stored claims that waited for a damaged ancestor

Found by a model that tested the operator's tools.

## How it showed

In a lab of one, a bit flipped in an observation, and its 500 stored descendants waited in the pool. The operator followed the alert and purged, and then restored an export. The 500 were whole in the log but read 404.
`verify` was content, and `drain` exited with 0 after handing over one claim.

## Cause

A replay puts such records in the pool, and the pool was all that knew of them. [104](104-claims-left-out-by-damage.md) covers only those for which it had no room.

## Fix

A purge while the store has lost claims sets 104's mark, before and after it drops anything. The node then reads its log for them as their ancestors come, and refuses to drain meanwhile. The job that does so used to end once nothing was left out, and now stays.

A model that read this found that `--assume-ready`, which clears the count of lost claims, brought the bug back. The store now remembers that it did.

Setting the mark at every purge would have each one read the whole log. Refusing the purge would leave a full pool with no way out.

## Tests

Without the fix, `TestClaimsThatArePurgedBehindDamageComeBack` found nothing left out. The first case now hands over 501 of 501.

## Cost

A purge on a node that lacks claims reads its log at least once. The job wakes each second to load three numbers.

Seen only by reading: under a policy, such claims are not waited for once the horizon has passed them.

That corner was [shown and fixed later](../design/corners-that-had-no-test.md).

Topic: The store
