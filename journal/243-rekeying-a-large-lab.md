# 243. Rekeying over about 150 nodes in one command stops part way

Found by a model that read the fixes and tried to break them. The records go in batches of 1,000, and the first ends the caller's own token. The command exits with 1, and the later members keep their old keys. 6bb436f does the same.

**It is open.** Its case is in `test/open`. No fix has been tried.
