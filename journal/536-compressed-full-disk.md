# 536. With `compress`, a policy does not free a full disk

Found by a model that tested the operator's tools, at 8ea00bc. A third of the claims expired, and publishes still got 507. `blocklog/reclaim.go` writes the survivors out uncompressed, and cannot rewrite a compressed file in pieces.

**It is open.** Its case is in `test/open`. No fix has been tried.
