# 603: A log that started with a JSON line was taken for SARIF

**Found by** a model that tested the importers.

**How it showed.** A service logged `{"version":"1.4.2","msg":"starting"}` and crashed. The import said that SARIF 1.4.2 is not supported.

**Cause.** The first member's name decided the format.

**Fix.** The members of the first object are read. It is SARIF if it has a list of runs, or has no member that SARIF lacks and nothing follows it. The
second keeps the right message for a report that is cut short or has no runs.

**Test.** `TestALogMayStartWithJSON`. Without the fix: `SARIF version "1.4.2" is not supported`.

**Cost.** None.

Topic: Importing
