# 5172. The remedy for a lone key destroys enrolments

Found by a model that tested the fix of [5064](5064-a-lab-of-one-cannot-rekey-its-node.md) from outside. A node that had never started on this release followed that advice, and lost its old counts.

**Cause.** It stops on its key before it makes `records/kept`.

**Fix.** A node that stops on its key makes that copy first. `TestANodeThatStopsOnItsKeyKeepsItsBundlesRecordsFirst` shows it.

**What is left.** If the new bundle is copied before this release has been run at all, the old file is gone already. The error and the manual give the command that makes the copy.
Left to try: give each bundle's records a file name of their own.

Its case is `test/open/5172-the-remedy-for-a-lone-key-destroys-enrolments.py`.
