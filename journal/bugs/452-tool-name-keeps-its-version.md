# 452: A tool's name kept its version

**Found by** a model that followed up the first finds in the importers.

**How it showed.** `Cppcheck 2.13.0`, `Cppcheck 2.14.1` and `Cppcheck` made three findings of 1.

**Cause.** Only a few aliases lost a version, though the manual said that all names do.

**Fix.** A number with a dot after a separator goes, with all that follows it. One with no dot goes only as a last word or after `v`, since `flake8`
and `check-509` are names.

**Test.** `TestAToolsNameHasNoVersion`. Without the fix: `cppcheck-2.13.0`.

**Cost.** Those subjects change.

Topic: Importing
