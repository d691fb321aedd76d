# 5935. A batch's moves in one finding kept another open

Found by a model that tested from outside, before any release had it. A fast clock resolved two bugs with one date. A batch saw and resolved the first twice, and then saw the second. A later resolve did not close the second.

**Cause.** A batch remembered its moves by a resolve's date alone. So the sighting followed the other bug's last move, too far from its own resolve to be known as moved.

**Fix.** It remembers them by group and date. By finding would not do, since one resolve closes all that are joined.

**Test.** `TestABatchsMovesInOneGroupLeaveAnotherAlone`.

Topic: Counting
