# 1921. Planted bugs were missed by chance

Seconds of random load sometimes never met a planted bug: in CI it held no relay of a dropped body. The rare cases are now played. Violations, in single runs:

| Bug | Before | After |
| --- | --- | --- |
| `dropped-body-comes-back` | 19 | 155, 114 |
| `witnesses-pin-nothing` | 37 | 209, 342 |
| `two-witnesses-pin-nothing` | 8 | 125, 130 |
| `resolve-expires-before-its-finding` | 7 | 47, 34 |
| `pool-forgotten-at-restart` | 9 | 31, 26 |
| `a-total-keeps-no-witness` | 0, 10 | 305 |
| `a-total-forgets-retracted-keys` | 4, 6 | 61 |

The last two have a scenario of their own, which waits for the far horizon. Every other bug had 41 or more.

On starved cores, `none-in-total` once had 441 violations of the watches' promise. Two cuts ran after the audit's lists, while the watches were draining.
A replay with the far horizon at its furthest still has 363: the watches' last reports are compared with lists from before the cuts.

The audit now lets the streams go quiet first, and only then asks whether a cut has overtaken it. The streams record nothing while it asks, so all that they have recorded is from before the answer. A move of the far horizon counts as a cut too.
The checker is unchanged. `TestAnAuditThatACutOvertakesIsMadeAgain` fails on the old order.

Topic: Tests
