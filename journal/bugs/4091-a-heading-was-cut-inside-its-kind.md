# 4091. A heading was cut inside its kind

Found by a model that tried to break the fixes of the holes, before any release had them. A real "data race on vptr" lost its second side, so two races joined.

**Cause.** The first fix of [3609](3609-output-in-a-crash-log-is-published.md) let its list of words decide the kind too.

**Fix.** The kind is kept whole. An unlisted word can now only shorten the body.

**Test.** `TestWhatOnlyLooksLikeOutputIsKept`.

Topic: Importing
