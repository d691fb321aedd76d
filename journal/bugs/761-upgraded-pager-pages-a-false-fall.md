# 761. A pager with the state file of 0.2.0 paged a false fall

**Found by** a model that read the fix for [480](480-one-order-for-a-findings-states.md), which caused it. It also wrote the fix.

**How it showed.** In a lab with a horizon, 0.2.0 paged a finding that was seconds old. The present program took over its file on the far side of a split, and said fell, rose.

**Cause.** That file has no times, and `exceeds` took no time for one before any horizon, so the finding seemed to have expired. The "undated" row of `TestAFindingExpiresByTheTimeOfItsClaimsAndNotOfItsReport` held this case, and the fix for 480 had taken it out.

**Fix.** What has no times may be new, so a horizon does not explain its absence.

**Test.** The row is back. Without the fix it `reported the fall of ["undated" "old"]`.

**Cost.** If such a finding really expires before a watch has named it, its fall is reported only once the node covers the whole lab.

Topic: Watches and the pager
