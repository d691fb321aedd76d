# A cut did not wait for the claims of nodes that had just returned

A model showed this on eight real nodes, after [reading had suggested it](8800-what-a-test-of-late-nodes-found.md). Three were cut off, each side saw the same bug and got a 201, and no cut was made. The split then healed over a narrow line.
One grace later the larger side made a cut, before the backlogs had crossed, and both witnesses were dropped as lone.

## Cause

A member of the trees was never taken to be away, so that a lab which is merely late still expires claims. But the trees join long before a backlog is copied.

## Fix

An absence now ends only when this node has held the other's log again. A member that never left still counts as present, however late it is.

The cost is that expiry waits for as long as a heal takes, even on a full disk. `retain --now` lifts that wait, as it does the others.

`TestNoCutIsMadeUntilThoseWhoReturnedHaveBeenHeard` in the simulation fails without it.

Topic: Expiry
