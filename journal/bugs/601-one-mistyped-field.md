# 601: One mistyped field refused a whole SARIF report

**Found by** a model that tested the importers.

**How it showed.** Of 100 results, none was published if one had `"startColumn": "1"`, a column of 2^64-1, a line of `50.0` or a number among its
arguments.

**Cause.** The file was decoded into typed structs in one call.

**Fix.** Each result, rule and artifact is decoded alone, and a fault refuses the results that use it, by the value's place. Whole numbers are taken
in any spelling, and arguments of any type. Skipping a bad value was weighed, but a rule that lost its description could publish a secret, and a
result that lost its column would take another's subject.

**Test.** `TestAnOddValueSpoilsOnlyItsResult`. Without the fix the whole report was refused.

**Cost.** A result is decoded twice, once to find the bases; see [605](605-memory-of-a-report.md). A wrong type in what a whole run shares, such as
its bases, still refuses the report.

Topic: Importing
