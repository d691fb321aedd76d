# K30. A batch has no time limit

Found by a model that read the journal and the manual at de97a1f. A large batch is stored in pieces at the lab's pace, and stops between two of them if its caller leaves.

**Still open, and nothing was built.** Its case is in `test/open`.

Topic: The API, clients and the page
