# 505: A second change of address was not learned

**Found by** a model that tested the mesh. A node's `peer` was edited and the node restarted, twice within 2 s. A minute later its peer still had the first address, and answered every publish with `local`.

**Cause.** A node takes one change of another's address every 2 s, and passed over any that came sooner, counting on it to come again. But records are compared only as a link opens, and none is sent twice on one link.

**A false cure.** The case, which looks after 60 s, had stopped failing. Reading the roster every 1.5 s showed the wrong address for 14 to 15 s, presumably until some other link happened to open. The cause was untouched.

**Fix.** An address that comes too soon is set aside with the announcements of releases, and tried every 500 ms until its turn. Only a node's latest is kept, so one that moves in a loop costs no more memory or rewrites than before. The roster is now right within 3 s.

**Tests.** `TestAnAddressThatComesTooSoonIsTakenInItsTurn`, and `TestTheLastOfTwoQuickMovesNeedsNoSecondTelling`, in which the mover says it once and never links again. Without the fix that printed "never told of the last move".
Its first form sent both moves on a link of a tree, and often failed with the fix too. We think that the first move, which changes the trees, ended that link before the second was read. It now uses a repair link.

**Cost.** Up to four more checks of one signature for such an address.

Topic: Running a lab
