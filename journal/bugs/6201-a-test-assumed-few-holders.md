# 6201. A test assumed that a pending claim has at most two holders

Found by CI, at cd7f4c3e. `TestAHolderThatComesBackLastKeepsAPendingClaimsCopy` kills every holder of a pending claim, wipes its node, and waits for the rest of seven to expire a claim.
Three nodes were holders, so three were left, which is no majority. They were right to drop nothing.

**Cause.** The test was wrong. A node that waits for a second copy asks another peer whenever one is slow, so any number may hold one. That slow replies made the three is inferred: the logs do not record it.

**Fix.** The test enrols as many more nodes as its survivors need for a majority, which is none as a rule. It kills and asserts what it did before. It passed eight runs, and six with newcomers forced.

Topic: Tests
