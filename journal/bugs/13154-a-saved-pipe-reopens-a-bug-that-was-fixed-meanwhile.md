# 13154. Importing the file in which an interrupted pipe's crashes were saved reopens a bug that was resolved meanwhile

A model found this on real processes. It is open. [Its case](../../test/open/13154-a-saved-pipe-reopens-a-bug-that-was-fixed-meanwhile.py) is expected to fail.

A piped log has a crash, and its node is away, so the import saves it and names a command. The bug is fixed and resolved, and somebody then runs that command.
The saved request has no time, so the old crash is dated now, and reopens the bug as a regression.

**Promise:** docs/import.md: a report is dated "when it came through a pipe".

**Cause:** (e219982b) internal/tools/importer/publish.go:keepUnsent writes items that clock.date could not date, since that asks the node. item.read is known, and is dropped.

**Fix:** give such an item item.read, by this machine's clock, as its `at`.
With CONTROL the saved file is imported before the resolve.

Topic: Importing
