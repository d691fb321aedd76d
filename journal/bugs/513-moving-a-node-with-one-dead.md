# 513. With one node of three dead, moving a second stops all reads

Found by a model that read the fixes and tried to break them. The fix for 302 takes any copied folder for an old disk, and one node of three cannot vouch for it. Retiring the dead node ends it.

No rule can mend it without a wrong answer, so the operator now says which it was: `--moved` vouches for the copy of a node that had stopped cleanly (`TestAMovedNodeKeepsTheLabAnsweringWithAnotherDead`).

The best idea was to trust a copy that was made after a clean stop, beside a peer that has run ever since and knows no later epoch. But take these two histories, in both of which C is down and A is stopped and copied:

1. The copy is started.
2. B is cut off. A and C start, A gives 201s, and both die. The cut ends, and the copy is started.

The copy holds the same bytes in both, and B has heard the same: nothing. In the second, the two would answer for A without A's own 201s. Time does not tell them apart, since a move can take longer than the second history.

`TestACopyOfAStoppedNodeMakesNoMajorityWithAPeerThatRanOn` runs the second on real nodes. With copies trusted, it printed "n0000 answers after 949µs, at {State:ready ... Claims:0". To rule that history out, a node that had stopped would have to refuse
publishes until it had met B again, and then a plain restart would depend on one peer.

Only the operator knows which it was. Retiring the dead node says so, and so does `--assume-ready`.

A second model checked this argument. It looked at one more sign: that B has had its dials to C refused all along, which the second history's cut would have turned into time-outs. That says nothing where C's machine is dead, which is the usual
case, nor of the moments between two dials. It was not built.

A reboot in place of the move still refuses: see [old-views-that-look-the-same.md](../design/old-views-that-look-the-same.md).

Topic: The mesh
