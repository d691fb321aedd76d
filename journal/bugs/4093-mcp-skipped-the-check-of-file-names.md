# 4093. MCP skipped the check of file names

Found by a model that tried to break the fixes of the holes, before any release had them. With `root` outside `--files`, a program's output reached a subject.

**Cause.** The fix of [3604](3604-mcps-report-probes-other-folders.md) took such a root for one on another machine.

**Fix.** It seems empty, so a report that needs its files is refused.

**Test.** `TestARootTellsOfNoFileThatIsHiddenOrOutside`.

Topic: The API, clients and the page
