# 3623. A rehearsal replaces the live nodes

Found by a model that tested from outside. A second founding under the live key dialled the live nodes, and ended their keys (K16). Enrolments now name their founding, and the handshake refuses another.

Test: `TestTwoFoundingsNeverLink`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Running a lab
