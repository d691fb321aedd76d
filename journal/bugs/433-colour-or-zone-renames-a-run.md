# 433: A copy that differed in colour or a time's zone counted again

**Found by** a model that tested the importers.

**How it showed.** A log with `tput`'s reset, `ESC ( B`, and a copy without it counted 2. So did reports with a time in a property bag, written in two
zones.

**Cause.** A run was a hash of everything but a list of known differences.

**Fix.** It was mended with [434](434-a-ci-step-renames-a-run.md), before this case was run again: a run is a hash of a short list of what names it.
Properties are not on the list, and nor is a log's other output.

**Test.** `TestACopyHasTheSameNamesAndRuns`, which gained `tput`'s reset, `TestWhatACIAddsDoesNotRenameARun` and `TestRuns`. At the last release the
case printed two counts of 2.

**Cost.** See 434.

Topic: Importing
