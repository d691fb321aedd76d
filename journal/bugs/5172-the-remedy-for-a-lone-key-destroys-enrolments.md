# 5172. The remedy for a lone key destroys enrolments

Found by a model that tested the fix of [5064](5064-a-lab-of-one-cannot-rekey-its-node.md) from outside. A node that had never started on this release followed that advice, and lost its old counts.

**Cause.** It stops on its key before it makes `records/kept`.

**Not fixed yet.** The error and the manual now give the command that makes that copy. Left to try: make it before the key is read.

Its case is `test/open/5172-the-remedy-for-a-lone-key-destroys-enrolments.py`.
