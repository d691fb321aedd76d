# K58. An audit missed claims that went and came back

A model saw it once, in [a search for tests that fail now and then](../design/tests-that-fail-now-and-then.md).

A fault test's audit is made again if a node collects meanwhile. It compared horizons and counts, which are the same after a node has dropped claims and taken them back. Lists from between the two then seemed to have lost claims.

It now also starts again if `echomem_accepted_claims_total` has risen by more than the count has. Our first form did so on any rise, and a model that reviewed it saw that this would excuse a claim that came late. `TestAnAuditThatACutOvertakesIsMadeAgain` shows it.

Topic: Tests
