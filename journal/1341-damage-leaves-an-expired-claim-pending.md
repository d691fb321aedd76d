# 1341. Damage leaves an expired claim pending for good (open)

Found by a second model that [read the changed tests](tests-changed-with-their-rules.md), and ran `TestExpiryThroughDamagedLogs`. That needs `-long`, and CI does not run it.

| Build | Claims that got a 201, expired, and are pending again | Any other broken promise |
| --- | --- | --- |
| 1a5a7f9 | 0 | None |
| Now | 72 | None |
| Now, with every return shown | 156 | None |

One run each. A rebuild puts a record whose parent is missing in the pool, as a copy. If the parent has expired it never comes, and since
[expiry leaves the pool alone](expiry-leaves-the-pool-alone.md), the copy never goes. Its node answers 202 where the others answer 410, and by reading a drain hands it to two more.
No claim is lost and no count changes. `pending purge` ends it, but takes true pending claims too.

That entry names this as a cost. But it is not one of two histories that look the same: the rebuild knows that the claim was accepted here, and so is nobody's last copy of a pending one.
So the checker's rule stays, and the test fails until this is fixed. The case in test/open takes seconds, and passes on 1a5a7f9.

Not tried: to mark such a copy, have a cut discard it once it is old, and keep it out of handovers. The mark must outlast a restart, and 1a5a7f9 takes any stamp in the pool's log but 0 for a claim that stays for good.
