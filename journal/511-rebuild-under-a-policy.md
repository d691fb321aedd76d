# 511. After a drop, a rebuilt index makes a sound disk pass for an old one

Found by a model that tested the core, at 8ea00bc. With one node of three down, the other two refused reads for good. A rebuild gives dropped claims no numbers, so the position in `mesh.state` lies past the new head. Looking for its stamp at a lower position, as an upgrade does, would also pass a log that has lost claims in the middle. A fix needs a position that a rebuild keeps.

**It is open.** Its case is in `test/open`. No fix has been tried.
