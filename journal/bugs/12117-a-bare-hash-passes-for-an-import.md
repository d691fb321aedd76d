# 12117 and 12118. A true second run counts once, and nobody is told why

A model testing real processes found it. A note with a log's bare hash as evidence made that log's import drop its seed, so a second fuzzer was a copy (12117). Of two equal reports that were imported at once, the slower displaced the other, and both imports succeeded (12118).

**Cause.** Any claim with that hash passed for an import by 0.5.0. The check of [11407](11414-nobody-is-told-of-an-equal-report.md) was only for pipes.

**Fix.** Such a claim must have a run, as an import gives. Any report that came after another agent's equal one and has made it a copy fails. The import looks for that only when the finding's copies have risen.

**Cost.** One more read for a finding that has copies.

**Test.** `TestABareHashOfALogIsNoImportOfIt` and `TestASlowImportThatDisplacesAnEqualReportSaysSo`.

Topic: Importing
