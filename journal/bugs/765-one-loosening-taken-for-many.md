# 765. A moved pager reported a false fall for a whole `--at-least` after a policy was loosened

**Found by** a model that checked the fix for [496](496-looser-policy-hides-a-fall.md), which caused it. A pager paged two backdated observations and was moved across a split. It said rose, fell, rose, though nothing had expired.

**Cause.** `loosened` is the earlier of the signing time and now less `--at-least`, so it advances with the clock at first. The pager took any later value for a new loosening, which excused the far node's lack of the claims.

**Fix.** A version and the status also carry `loosened_at`, the signing time, which is fixed. The pager compares that.

Two ways with one field were weighed and not tried. The signing time alone would excuse the lack of claims too young to have expired. That time less `--at-least` would miss what a side of a split dropped before it heard of the looser policy.

**Test.** `TestOneLooseningIsNotTakenForTwoAsItsTimeAdvances` believed the lacking node without the fix.

**Cost.** One more field in the events and answers of a lab whose policy has been loosened.

Topic: Watches and the pager
