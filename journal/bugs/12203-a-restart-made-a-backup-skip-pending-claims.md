# 12203: a restart made a backup skip pending claims

Found by a model testing real processes. A node restarted between two pages of its pool. The run exited 0 with no warning, and lacked 407 of 600 pending claims.

**Cause.** A page's cursor is a slot of the pool, and each start gives the slots out anew, without the gaps. Nothing tied a cursor to the process that gave it.

**Fix.** Each page names that process, whether it is the run's own node or one that it visits. A run that sees it change reads that pool again from the start. After three tries it warns, and keeps the last snapshot's pages.

**Cost.** One field in the reply. A run through a node of 0.6.0 gets no such field, and so is as before.

**Test.** `TestABackupReadsAPoolAgainIfItsNodeRestartsBetweenPages`.

Topic: Running a lab
