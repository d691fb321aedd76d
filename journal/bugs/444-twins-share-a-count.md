# 444: Two results with one fingerprint shared a count

**Found by** a model that tested the importers.

**How it showed.** Ada's scan had a line in `load()`. Bo's had that and an equal line outside any function, which took the bare subject and so Ada's
count. Twins in two runs of one report were one finding.

**Cause.** A twin gained only the details that it had, and twins were looked for in each run alone.

**Fix.** With a fingerprint, the logical location is always in the subject. Ada's and Bo's `load` then meet, and two scans that each hold one twin
stay apart, which no comparison within a report could do. Twins are looked for across all of one tool's runs, and one that lacks a detail gains `-`.
Across tools would have been wrong: two scanners in one report must meet on a CVE.

**Test.** `TestTwinsStayApartAcrossRunsAndScans`. Without the fix two runs gave `a.c#0f8721b0aef395e6` twice.

**Cost.** Results with both a fingerprint and a logical location have new subjects, and renaming the function starts a new finding.

Topic: Importing
