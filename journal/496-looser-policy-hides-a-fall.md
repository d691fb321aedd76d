# 496. After a policy is loosened, a pager misses a fall while a node is down

**Found by** a model that read the fix for 480, which caused it. A finding of 20 claims was reported, and then thinned to 6. The policy was loosened, one node of three stopped, and the finding was resolved. No fall came in 12 s.

**Cause.** With the horizon back at none, nothing in the two versions explains the missing claims, so the node seems to be behind the report. The fall waits until the node covers the whole lab.

**It is open.** Its case is in `test/open`. The fix for 480 stays, since it mends five bugs, two of which lost a rise. One fix is untried: a version could carry the time before which claims may ever have gone, which [328](328-retry-after-a-looser-policy.md) works out.
