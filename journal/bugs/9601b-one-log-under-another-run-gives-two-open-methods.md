# 9601b. A log that is imported again under both another method and another `--run` raises `open_methods`, so `--min-methods 2` can page for one tool

A model found this on real processes. It is open. [Its case](../../test/open/9601b-one-log-under-another-run-gives-two-open-methods.py) is expected to fail.

A log that is imported again under another method's name, and with a --run, raises open_methods.

**Steps:** a bug is resolved. Ann and Bob each import a new crash with --method asan. Ann imports her log again with --run and without --method, so the import names the method addresssanitizer.

**Right:** open_methods stays 1, as methods does, and as it does if she gives the method again (CONTROL). It is 2, so --open --min-methods 2 pages for one tool.

**Promise:** "--min-methods 2 to wait for a second tool" (docs/triage.md).

**Cause:** every open claim offers its method (internal/counting/resolves.go), and the node answers with the earlier claim only if the two differ in nothing but time and method.

Topic: Counting
