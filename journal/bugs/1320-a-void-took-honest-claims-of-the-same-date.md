# 1320. A void took honest claims of the same date

Found by a model, on real processes, before any release had it.

**How it showed.** An agent gave one `--at`, a day, to five claims, and published one of them within the span. `void` said "Also voided 1 claim", and all five fell, for good. A long import has one date too.

**Cause.** [A further void](../design/arrivals.md#void) names dates. The spans were parted at the agent's other dates, but a date that was both inside and outside the span counted as inside.

**Fix.** Such a date is left, and its claims are named in the warning. Voiding it and telling the true number was the other way. But a void cannot be undone, and the operator can always add one.
`TestScripts/void-misdated` holds it.

**The dates between.** A further void also spanned every gap in which the node held no claim of the agent, however long. So it took honest claims that came later with any date in that gap.
A model that recorded a lab with random backdating saw 16 claims voided outside any span; we did not trace those, but this would explain them.
Gaps of over a millisecond are now left open, unless that takes over 1,000 voids. The cost is more records, up to that limit. The test is `TestFurtherVoidsBridgeOnlyTheGapsThatTheyMust`.

**An attempt that failed.** We had the node move a new claim's `at` to the first microsecond that such a void does not cover. The case held.
But the claim then has another `at` than its agent gave, and so an id that depends on the voids that its node knows. The same `at` must give the same id, since other lines cite it, so this was not kept.
A void that names ids is left to try. Fourteen places ask whether a claim is voided, by its date alone, and most read rows of the index that have no id.

**Fixed since:** [a void names claims](../design/a-void-names-claims.md), and the further voids of dates are gone.

Topic: Counting
