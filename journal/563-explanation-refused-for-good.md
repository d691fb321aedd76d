# 563. One agent's claims make another's finding impossible to explain

Found by a model that tested the counts. At 8ea00bc, three tries on each of two idle nodes all got 429. The case held in one later run, perhaps by the fix for 350, but we have not checked why.

**It is open.** Its case is in `test/open`. No fix has been tried.
