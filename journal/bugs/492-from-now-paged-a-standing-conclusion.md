# 492. `--from now` paged a false fall and rise

**Found by** a model that read the fix for 480, which caused it. In a healthy lab, two conclusions were dated a minute before their roots. Nothing changed, and the pager reported that their finding fell and rose.

**Cause.** A listed finding has no `version`, so its `last_at` stood in for its latest clock. A conclusion's clock follows its parents, so all the real clocks were later, and the finding seemed to have expired and begun again.

**Fix.** Where a time stands in, a finding has begun again only if its first claim is also later than the moment at which it was listed or reported.

**Test.** `TestAListedFindingWhoseClocksAreLaterThanItsTimesHasNotBegunAgain` got a fall without the fix.

**Cost.** Such a finding that expires unseen, and returns with backdated claims, is not paged again.

The fix missed clocks that are ahead: see [762](762-from-now-and-roots-dated-ahead.md).

Topic: Watches and the pager
