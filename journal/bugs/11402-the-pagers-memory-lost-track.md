# 11402, 11420, 11802 and 11210. The pager's memory lost track

A model testing real processes found all four.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 11402 | A joined bug was paged again, and then called fallen. | The finding by which it was reported had expired. | The first of its group that is left answers for it. Reports keep the first name, so a receiver can match them. | `TestABugStandsByItsGroupOnceTheReportedFindingHasExpired` |
| 11420 | A fallen bug stayed paged for good. | A node that was behind noted nothing, so a group that formed in a split was unknown when it parted. | It notes the group, and keeps the old sightings. | `TestAGroupThatFormsInASplitIsRemembered` |
| 11802 | A pager that moved to the small side of a split paged what had fallen. | A fall was forgotten. | The file keeps the versions of the last 1,000 falls. A node with no majority, which lacks part of one and has no other claim, does not undo it. | `TestANodeThatIsCutOffUndoesAFallOnlyByNews` |
| 11210 | A file of 0.5.0 gave a regression that never was. | It has no sightings, so any later resolve was taken to have closed them. | Its time of the last sighting is used. | `TestAFileWithNoSightingsShowsARegressionOnlyIfTheResolveMayHaveClosedThem` |

A fall by `--if` or by a link changes no version of the finding itself, so a node that is cut off still undoes that. To hold back every such rise would miss pages in a lab that has no majority for long.
Each event of a bug whose first finding has expired costs a few more calls.

Topic: Watches and the pager
