# 496. After a policy is loosened, a pager misses a fall while a node is down

**Found by** a model that read the fix for 480, which caused it. A finding of 20 claims was reported, and then thinned to 6. The policy was loosened, one node of three stopped, and the finding was resolved. No fall came in 12 s.

**Cause.** With the horizon back at none, nothing in the two versions explains the missing claims, so the node seems to be behind the report. The fall waits until the node covers the whole lab.

**Fix.** A version, and the status, carry `loosened`: the time before which claims may have gone under an earlier policy, which [328](328-retry-after-a-looser-policy.md) works out. It counts as a horizon against a report from before the loosening, which `loosened_at` tells since [765](765-one-loosening-taken-for-many.md).
The same mends two more of the kind: the fall of a finding that had expired whole, and the rise of one that comes back from a node which had not dropped it.

Putting that time into `horizon` would need no new field. But it is far later than the true horizon was, and would have hidden a lagging node's lack of old claims for as long as the lab lasts.

**Tests.** Without the fix `TestALooserPolicyExplainsWhatHadExpired` had all three wait, and `TestAVersionAndTheStatusSayThatAPolicyWasLoosened` covers the node's part.

**Cost.** One more field in the events and answers of a lab whose policy has been loosened. Against a report from before then, a node that merely lacks old claims is believed, as it is under a horizon.

Topic: Watches and the pager
