# K37. The onset of an overload refuses reads (open)

A lab [takes seconds of work](../design/old-watermarks-in-an-overload.md) before any sign of a queue, and its watermarks lapse meanwhile. That entry has what was tried.

Its case is `test/open/long/K37-the-onset-of-an-overload-refuses-reads.py`, in the simulation. Offered ten times their capacity, all 40 nodes refuse reads. At half their capacity, none does.
It does not cover the rest of this bug: that a node which has fallen behind may stay so until the load falls.

Topic: The mesh
