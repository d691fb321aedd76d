# 3402. A restore skips a damaged claim as held

Found by a model that tested from outside. With a flipped bit in a lone node's log, a restore exited 0 and mended nothing. The node asked only its index.

It now reads each claim that it reports as held, or as a duplicate in an import. That finds the damage, and the restore either waits for the mend or fails. Restoring again therefore reads the log. The test is `TestARestoreTakesNoDamagedClaimForHeld`.

Topic: Backups and exports
