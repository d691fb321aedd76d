# 434: A copy to which a CI step added a category or provenance counted again

**Found by** a model that read `sarif/runname.go`.

**How it showed.** Only by reading: the run's hash covered members that CI steps add.

**Cause.** The hash listed what to leave out, and no such list is ever whole.

**Fix.** It lists what goes in: the tool, the times of its invocations, and each result's rule, message and locations, in any order. This came with
the rework of the importers for 0.3.0.

**Test.** `TestWhatACIAddsDoesNotRenameARun`.

**Cost.** Runs have other names than in the last release, so a report that was imported before counts once more. Two true scans that differ only in
provenance count once; see [451](451-two-names-for-one-project.md).

Topic: Importing
