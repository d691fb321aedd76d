# 1320. A void took honest claims of the same date

Found by a model, on real processes, before any release had it.

**How it showed.** An agent gave one `--at`, a day, to five claims, and published one of them within the span. `void` said "Also voided 1 claim", and all five fell, for good. A long import has one date too.

**Cause.** [A further void](../design/arrivals.md#void) names dates. The spans were parted at the agent's other dates, but a date that was both inside and outside the span counted as inside.

**Fix.** Such a date is left, and its claims are named in the warning. Voiding it and telling the true number was the other way. But a void cannot be undone, and the operator can always add one.
`TestScripts/void-misdated` holds it.
