# 5530. `restore --abandon` leaves a lost lab without reads

Found by a model that tested from outside. In a lab that has lost every disk the command exits 0, and reads are still refused.

**Cause.** It ends the holds, and not the wait of a lost lab.

**Fix.** The command then asks for the node's status. If that node is not ready, it fails with the node's own reason, which in a lost lab names `found --again`.
To have `--abandon` end the wait would let a lab that was never restored answer as empty.

**Test.** The script `restore-abandon-lost`.

Topic: Backups and exports
