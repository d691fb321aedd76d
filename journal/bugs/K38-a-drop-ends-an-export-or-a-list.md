# K38. A drop ends an export or a paged list

It was a known limit, from the changelog. Under a total, any drop between two pages gave a list by count 422. An export failed if a drop took claims that it had yet to send.

**Cause.** A total's drop can lower a count, so [a finding could come twice](3364-joined-list-across-a-totals-drop.md). The list did not ask whether this one had. An export announces its number of lines first.

**Fix.** A list by count goes on unless it meets a finding that has been thinned since its first page, which the index records. An export to a file begins again, twice at most.

**Test.** `TestAListByCountGoesOnAfterATotalsDropUnlessThatHasThinnedAFinding` and `TestAnExportToAFileBeginsAgainAfterADrop`.

**What is left (K38b).** A joined list, one that meets such a finding, and an export to a pipe still fail. Each needs the store as it was, and to keep that would let any reader hold up expiry.

Topic: Backups and exports
