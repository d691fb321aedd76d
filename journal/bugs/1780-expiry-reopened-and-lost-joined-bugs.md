# Expiry reopened and lost joined bugs

A model that had written none of the triage loop used it on real processes, from the manual. It found four faults. Three have one cause: a part that was built on a finding's own count knew nothing of groups.

| Bug | What happened | Test |
| --- | --- | --- |
| 1780 | A, of count 2, was joined with B, of count 1, and B was resolved. B expired with its resolve, the joined open count went from 0 to 2, and the pager sent a regression. | `TestStoresKeepTheSameOfJoinedFindings` |
| 1781 | Three findings of count 1, joined, paged and still open, expired under `--keep-count 2`. | That one, and `TestALinkGoesWithItsSubjects` |
| 1782 | `next` offered the members of a group that was resolved, or had its witnesses. | `TestWorkGoesByJoinedCountsToo` |
| 1783 | The traffic of `next`'s notices had no bound but the size of the lab. | `TestNoticesThatKeepChangingShareABudget` |

## Expiry

To keep every linked subject whole was the shortest rule, but it ignores `--keep-count 0`, and under a total a resolve could still go. To keep only resolves leaves
copies: the seeded test also found a joined count that a drop raised from 2 to 3. So the marking now applies its rules for one finding a second time,
to each group's findings as one, and keeps the links between them.

The first attempt failed on 3 seeds of 600. It asked the sweep which members had a young retraction, and the sweep knows that only of findings that were accepted
before the last old claim, which differs between nodes. It now reads each member's claims once, and 1,500 seeds pass. A marking costs 0.1 ms more for each link: 2.2 s against 0.2 s with 20,000.

The history checker had missed both, since it judges a joined count by the claims that are left. It still does; only the store's tests compare a group before and after a drop.
The checker now lets a claim come back for its group's sake, along links that two nodes have stated.

## Notices

100 real nodes shared two cores. On each, one agent published every 2 s. Figures are for one node, and bytes are all that it sent.

| | CPU, ms/s | kB/s | With a budget |
| --- | --- | --- | --- |
| Idle | 1.2 | 3.4 | The same |
| Publishing, with no `next` | 5.9 to 6.1 | 20 | The same |
| Asking `next` before each | 7.7 to 8.6 | 37 | The same |
| And another agent on each holds a list of 100 (one run) | 17.6 | 599 | 15.7 and 283 |

Every node hears every notice whole, whenever it changes. The nodes that have one now share 64 KiB/s. With notices of 8,000 bytes a simulated node had heard 960 kB/s.
A late notice costs only a needless verification. The wire still carries about four times the budget, since a report crosses each link of both trees in both directions.
To send only what has changed would cost less, but needs a way to repair a gap, which reports do not.

## What held

| Tried | Result |
| --- | --- |
| Five joined pagers on five nodes, one ephemeral: random links with circles, retractions, resolves and voids, through splits and kills, with pagers killed and moved. Eight runs of 45 s: three under expiry, and one with clocks an hour out each way. | All nodes gave one list. Each pager ended with exactly one finding of each bug that stood. Joined counts equalled a union of witnesses. |
| 40 agents on 8 nodes, a fifth dying, and 1,000 findings | 1,001 verifications; 1,000 with three nodes killed; 1,000 with clocks two hours out; 1,000 and 1,006 in lists of 10; 1,000 on each side of an even split. |
| Two nodes of the last release beside two new ones, a step back, and `finalize` | Links, curators and methods were refused by name until then. `next` and attachments worked. |
| One bit of each byte of a proof, with its checksum made anew | All 603 failed. |
| Withheld bodies, links and attachments, in lists, watches, `explain`, `next`, `fetch` and proofs | None was shown. |
| 19 awkward names, a wrong hash, and symbolic links out of MCP's folder | Nothing was written or read outside. |
| `claims --follow`, killed 20 times and its node 3 | None of 12,000 claims was missed, and no line was torn. |
| MCP on a group of 200 with long Chinese subjects | Lists gave each item once, in pages of under 9 kB. |
| The page in Chromium, with 200 real nodes split and healed | Right. `TestThePageFollowsARealSplit` does this with 6, or with `-nodes`. |

Topic: Tests
