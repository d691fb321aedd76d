# 3257. A void skips what is dated just before it

Found by a model that tested from outside. A claim that was made in a void's span, and dated 3 s before it, still counted, with no warning.

**Cause.** A claim dated within 5 s of its arrival was passed over, even if the span began between the two.

**Fix.** A void covers all that its node signed in the span.

**Test.** `TestAVoidCoversWhatWasMadeInItsSpanAndDatedJustBefore`.

Topic: Clocks
