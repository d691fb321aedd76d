# 4840. A log file that is put back is ignored

Found by a model that tested from outside. In a lab of one, a file of the log was missing for one start. Once it was back, the node still had only 3,063 of 4,073 claims.

**Cause.** The index had been rebuilt without it, and a start reads only what follows the index.

**Fix.** A store that has had a loss looks at each start for files with live records of which the index has none. Those records count as left out, and are taken in again.

**Test.** `TestAFileThatIsPutBackGivesItsClaimsAgain`.

Topic: The store
