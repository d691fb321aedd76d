# 370. A watch resumed across a void rewrote history

Found by a model that tested the counts. A watch that stayed got a rise and a fall of one finding. One that resumed got neither, but a rise and a fall of a finding that had never reached 2.

A watch keeps only a position. It applied all new records first, and then followed the claims as if the void had always been there, because nothing said where among the claims a record had come.

The store now notes that place for each record (`tally/arrivals.go`). A watch follows claims under the old records up to it, and only then applies them.

The places are kept in memory. If a restart has lost the order of the claims and records that a reader missed, it gets a 410. Committing them with the index would narrow that to a crash and a rebuild, for a change of
format; that is left to do. A node that was down when the void came knows the place, and a reader that missed only claims or only records needs none.

Only counts under today's records were cached, so a reader behind a void would have gone over a whole finding for each claim. A finding's dossier now keeps a second reckoning for that.

Without the fix `TestAResumedWatchGivesTheEventsOfOneThatStayed` got 19 events for 33, and `TestAWatchIsGoneIfARestartLostTheOrderOfClaimsAndRecords` got no error. The older property test asked only that the reader *end* with the right findings.

Topic: Watches and the pager
