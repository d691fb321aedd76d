# 12104b. An import leaves out a leaked cycle if its log has an unrelated direct leak too, with a warning, so its second witness is not counted

A model found this on real processes. It is open. [Its case](../../test/open/12104b-a-direct-leak-hides-a-cycle-that-shares-a-caller.py) is expected to fail.

A program leaks a cycle of shared_ptr, which LeakSanitizer lists only as indirect leaks. One agent imports that. A second agent's run has the same cycle, and an unrelated direct leak beneath the same caller.
Its import leaves the cycle out, with a warning, so the cycle keeps a count of 1 after two true runs.

**Promise:** a real second finding is not dismissed. docs/reference/imports.md states this limit.

**Cause:** internal/tools/importer/crashlog leaves out every indirect leak beside a direct one. The log does not say what points to what.
With CONTROL the second run has no direct leak.

Topic: Importing
