# 5530. `restore --abandon` leaves a lost lab without reads

Found by a model that tested from outside. In a lab that has lost every disk the command exits 0, and reads are still refused.

**Cause.** It ends the holds, and not the wait of a lost lab.

**Not fixed.** The status and the manual name `found --again`, which works. To have `--abandon` end the wait would let a lab that was never restored answer as empty.
Left to try: a field in the reply that says that the node still waits, so that the command can fail.

Its case is `test/open/5530-abandon-leaves-a-lost-lab-without-reads.py`.
