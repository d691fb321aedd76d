# 389. The upgrade splits a finding whose subject has `cve-` after a wide mark

Found by a model that read the fixes and tried to break them. The fix for 336 respells such a subject, so the same bytes sent before and after the upgrade make two findings of 1. The changelog names the break. Joining the old spelling where the node holds it would make a claim's finding depend on what had arrived.

**It is open.** Its case is in `test/open`.
