# 560. A watch stops delivering on findings with many runs

Found by a model that tested the counts. At 8ea00bc its case did not end in 300 s on a crowded machine, so we do not know whether it still shows.

**It is open.** Its case is in `test/open/long`. No fix has been tried.
