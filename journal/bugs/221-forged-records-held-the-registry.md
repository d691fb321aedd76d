# 221. Badly signed records took a node out of the lab

Found by a model that tested the guards.

A read-only token kept 8 posts of 65,000 wrongly signed records in flight. The node fell to 1 of 3, its other agents' reads got 503, and the token's own revocation took 21 s to act there.

The registry checked every signature while it held its lock, about 3 s for each request. A link's reader needs that lock for any new record, so the link stood still behind the queue.

Signatures are now checked before the lock is taken, against a view that does not change. Under the lock the registry only drops what has come meanwhile. And a call gives up after 64 records that fail their check, so
a request costs 64 signatures and not 65,000. Queueing the work among the expensive reads would have kept every good record beside any number of bad ones, but a revocation would then wait in a queue that two tokens can fill.

`TestBadRecordsCostLittleAndHoldNoChangeUp` checks records while it holds the lock, and fails with "it checked a thousand wrong signatures, and went on" if the bound is lifted.
In the first script all 98 reads now get 200, and the token ends after 0.1 s.

Good records that come after the 64th bad one in a call are passed over. An address that comes too soon now costs a check of its signature.
Two links that bring the same new record at once may now both check it, where the second used to wait and pass over it.

Topic: The API, clients and the page
