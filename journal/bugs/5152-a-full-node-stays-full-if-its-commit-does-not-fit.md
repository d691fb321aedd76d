# 5152. A full node stays full if its commit does not fit

Found by a model that tried to break the fix of 4015. Seven tenths of a full node's claims had expired, and 30 s later it still gave 507, in 3 runs of 9. Before that fix it did so in 2 of 4.

**Cause,** by reading. In two runs the index's commit never fitted, so nothing tried to shrink it and no rebuild came. In the third the rebuild freed too little.

**Not fixed yet.** Left to try: rebuild when the commit itself finds no room, and go on dropping meanwhile.

Its case is in `test/open/long`.
