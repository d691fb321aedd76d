# A claim ages by the clock that dated it

Bugs 4183, 4185 and 4300.

## The problem

[Lived time](age-is-lived-time.md) refuses to date a claim by a clock that has gone back. But a node with a new disk, or a clock that stood still while it was down, cannot tell.
And two nodes can differ on whether a step has stood. In each case a 201 expired within seconds of the clock being put right.

## Options

| Option | Verdict |
| --- | --- |
| Refuse until the node has met a majority | Stops every node that restarts in a split. Not built. |
| Refuse by any peer's lived time | One wrong node stops all publishes, and 4300 stays. Not built. |
| Keep every claim for `--at-least` from its arrival | Keeps imports with an old `at`, and nodes differ on arrivals. Not built. |
| Hold all that is dated while cut off, under one timer | Built earlier. Restarts made it endless, it filled totals, it held other nodes' claims, and it left with its node (3720 to 3725). |
| Record the dates, and keep their clock running | Chosen. |

A *spell* says which dates one node gave by a clock that made no step, and what that clock would read now. A cut spares that node's claims of those dates while they are young by it.
We first looked for a proof that a clock had been slow. None is needed: the spell of a right clock covers nothing before the horizon.

- A spell is saved and told only if its clock is behind the lab's, nothing has yet vouched for the process's time (4651, 4652), or some node has lived to a later time than the lab's. A sound lab tells none.
- Of two readings of a spell's clock the later wins, so neither a restart nor a returning node prolongs it.
- Spared claims count as not judged. They fill no total, and a further round takes them.

The three cases hold, and so do 3720 to 3729.

## Cost

- A publish that comes before its node's time is vouched for waits for a write of the manifest: the first, one with an earlier `default_at`, and then one in each 1% of `--at-least`.
- Heartbeats carry up to 64 spells, of about 40 bytes each. Past that only a spell's own node spares it. A node of an earlier release spares none, and fetches the claims back.
- While a spell spares anything, no cut is made only for the sake of other claims that were not judged.
- A node that loses its disk within a heartbeat of its spell's first claim has told nobody.

Topic: Expiry
