# 11615, 11617. An import left out what rates its finding

A model testing real processes found it. A SARIF result with a score of 2.0 was critical, since its rule was called `double-free`. A write so far past a buffer that it gave a SEGV was only high.

**Cause.** `next` rates a finding by its claim. The import never stated a low level, and dropped the sanitizer's line about the write.

**Fix.** A low level is stated wherever the subject would suggest another. The line about the write is in the body, and makes a finding critical. No subject changes.

**Cost.** Findings that were imported before keep their rating.

**Test.** `TestAnImportedClaimHasItsReportsSeverity`.

Topic: Importing
