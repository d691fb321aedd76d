# 179. An export after damage replaced the good backup

Found by a model that tested the operator's tools.

## How it showed

A lab of one held an observation and 500 derivations from it, and had been exported. A bit of the observation flipped. The next `export` found the damage, was retried, printed "Exported 0 blocks" and exited with 0.
The only good copy was gone.

## Cause

The store knew that it was short of its receipt, and told the mesh. A disk in doubt is trusted again once it has met every peer, which with no peer is at once. Nothing else remembered the loss.

## Fix

The receipt keeps a count of lost claims. It rises at an open that finds the log short, by the claims that are no longer held, descendants included. It falls by each claim that is then accepted and was not just signed here,
so a restore clears it and publishing does not. While it is above 0 and the roster has no other node, `GET /v1/blocks` sends it as `Echomem-Lost`. The Go client, and so `export`, then fails before it writes anything, and says what to do. `--stale` still gives what is left, and `--assume-ready` clears the count, for a loss that no export makes good.

| Option | Why not |
| --- | --- |
| `export` compares with the file that it replaces | The guide's `archive` exports to a pipe. And under a policy a good export lacks claims too. |
| The node stays `catching_up` | One flipped bit would stop every read in a lab of one. |
| A flag, which any import clears | An export in the middle of a long restore would replace the file that is being restored. |
| `GET /v1/blocks` gives 409 | We built this first. `TestExportAndImport` failed, which lists a wiped node's blocks as any program may. The price of the header is that a script which calls the API itself must look at it. |

## Tests

Without the fix, `TestALoneNodeExportsOnlyOnceItHasWhatItLost` printed "after the loss, export gave <nil>". It goes on through publishes, restarts, a restore and `--assume-ready`.
`TestALostClaimCountsUntilItAndItsDescendantsAreBack` has the flipped bit, and power cuts.

## Cost

`flushed` is 8 bytes longer, and an older one reads as no loss. The writer loads one number for each group of claims that it takes from a peer or an import.

It is a count, not a list of ids, since a damaged record's id is not known. So importing as many other claims clears it too. A node that loses `flushed` with its log cannot know what it had.
If the last export is older than a lost claim, exports fail until the operator restarts with `--assume-ready`. With two nodes or more nothing changes: a node exports once it has caught up.

Topic: Backups and exports
