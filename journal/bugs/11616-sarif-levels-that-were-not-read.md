# 11616, 12110. SARIF levels that were not read

A model testing real processes found it. `next` ranked results against their run's `ruleConfigurationOverrides`. An informational result, and one with a score of 0.0, took their rule's level and came before a real warning.

**Cause.** Only the rule's default stood in for a missing level, and a score of 0 meant none.

**Fix.** The level follows SARIF §3.27.10: the result's, `none` for a kind other than `fail`, the invocation's, and then the rule's. A score of 0 is a score.

**Cost.** Findings that were imported before keep the level that their bodies state.

**Test.** `TestSeverityGoesByTheNearestScoreOrLevel`.

Topic: Importing
