# 535: Frequent imports put off collection for ever

**Found by** a model's earlier check. In 0.2.0 any import, even an empty one, held back the next collection.

**Fix.** It came with 0.3.0's rebuilt expiry. An import holds nothing back. A cut spares only the claims that a running restore has brought, and for two graces at most (`retention/restores.go`).

**Tests.** `TestEmptyImportsDoNotPutExpiryOff` and `TestRestoredClaimsExpireAgain`. **Cost:** a set of those claims' numbers, in memory.

Topic: Expiry
