# 11615b. With `--no-messages`, `next` rates a SARIF result by its rule's name and not its score, so a low one can come first

A model found this on real processes. It is open. [Its case](../../test/open/11615b-with-no-messages-a-low-result-is-critical-by-its-rules-name.py) is expected to fail.

A scanner rates its rule "double-free" 2.0, since it is nearly always wrong. Its report is imported with `--no-messages`, and `next` offers the result before a high finding.

**Promise:** "SARIF's security-severity wins over its level: critical from 9, high from 7, medium from 4, and else low" (docs/triage.md).

**Cause:** under --no-messages internal/tools/importer/report.go states no severity, so internal/severity/severity.go:Of rates the subject's words as a crash's.
With CONTROL the import leaves that flag out.

Topic: Importing
