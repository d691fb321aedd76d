# 762. `--from now` paged a false fall and rise of a conclusion whose roots were dated ahead

**Found by** a model that read the fix for [492](492-from-now-paged-a-standing-conclusion.md). Two agents concluded a finding from observations dated 30 s ahead. Nothing changed, and the pager said fell, rose.

**Cause.** A listed finding has no version, so an `at` stands in for its clocks. 492 took the moment of listing as a bound on them, but a conclusion's clock follows its parents, and the pager's own clock may be slow.

**Fix.** An `at` is compared with an `at`: a finding whose `first_at` is not after the remembered one has not begun again. And a stand-in is now short-lived. The first event that agrees with it and lacks nothing
gives it a real version (`adopt`), and the watch that follows the list names all that stands. The same renews what an earlier release remembered, at the next watch that is not resumed.

Asking for each listed finding's version would cost a call for each, and would do nothing for older files. Neither would a version in lists, which every reader would pay for.

**Tests.** `TestAListedFindingWhoseClocksAreAheadOfThePagersHasNotBegunAgain` got a fall without the fix. `TestFromNowPagesWhatRoseAfterRetractionsAndKeepsEachVersion` found no version in the file.
A row with such roots in the latter passed without the fix, since the test ends before the pager asks after a disputed finding, so it was not kept.

**Cost.** The state file is written once more after the first watch has named what stands.

Topic: Watches and the pager
