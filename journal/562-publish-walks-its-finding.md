# 562. A batch of observations with hashes takes seconds

Found by a model that tested the counts. The check for echoes goes over the finding for each hash. At 8ea00bc, with two million claims, batches of 200 took 8 and 9 s.

**It is open.** Its case is in `test/open/long`. No fix has been tried.
