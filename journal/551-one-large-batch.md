# 551. One legal batch makes other nodes refuse work

Found by a model that tested the guards. At 8ea00bc a batch of 123 MiB had 256 of 450 publishes on other nodes refused, on a crowded machine. The case held in one later run, but nothing was changed for it.

**It is open.** Its case is in `test/open`. No fix has been tried.
