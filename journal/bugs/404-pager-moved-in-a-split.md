# 404. A pager that was moved in a split reported falls that never happened

Found by a model that tested the clients. [403](403-pager-events-older-than-an-answer.md), [407](407-pager-pages-a-retracted-finding.md) and [408](408-pager-and-a-proxys-404.md) share the fix.

## How it showed

Four nodes split two and two. Five findings were paged on one side, and the pager was moved to the other. It sent five falls at count 0, and five new pages after the heal.

## Cause

The pager believed whatever a ready node said, 5 s after its last report. It remembered that a finding stood, and nothing by which to tell a node that is ahead of that from one that is behind.

## Fix

The state file now keeps, for each report, how many claims other than relays the finding had, and keeps fallen findings too. A finding on which a new watch and the memory differ is *disputed* (`pager/news.go`). The pager reports it when one of these holds:

- The event or answer rests on as many claims as the last report, or on more for a rise. A void lowers a count with no new claim.
- The node is asked for the present state, and covers the whole lab.
- The node's horizon has passed the report, so that claims may be missing for having expired.

Once the watch has agreed with the memory, its events are taken as they come. A fall is forgotten when a report comes from a whole lab an hour later.

| Option | Why not |
| --- | --- |
| Believe only a node that covers the whole lab | The usual reason for a move is a dead node. No fall or second rise would be reported until it was retired. |
| Believe a majority | A node that is cut off still reports for 5 s, on claims that no majority has. |
| Keep the ids of the witnesses, and ask for each | Exact for retractions, but events carry no ids: a call for each report, whose answer is later than the event. |

## Tests

`TestAMovedPagerBelievesOnlyWhatIsLaterThanItsReports`. Without the fix, "a 404 in a split" reported `-f +f`, and not nothing. Its other rows show that a real retraction or witness in a split is still reported at once.

One run on four real nodes had 600 findings rise and fall for 75 s, through random splits, while the pager was killed and moved every 6 to 10 s. Before the fix, 127 findings were reported out of order, in 1,358 reports.
After it none was, in 1,046, and each ended as it stood.

## Cost

About 100 bytes more for each finding in the file. The format keeps its version: the new fields are optional, and an older file's count stands in for its number of claims.

## What is left

A number of claims is not a set. By reading, if the far side of a split lacks a retraction but has gained as many repeats by the same witnesses, the pager reports what that side sees.

The rule described here has since been replaced: see [480](480-one-order-for-a-findings-states.md).

Topic: Watches and the pager
