# K14. The copy of a report with a malformed address counted again

Found by the model that made imports [publish only what is listed](../design/publishing-only-what-is-listed.md), as a cost of that. 0.3.0 imports a SARIF report with `//ann:pw@db` in a location. Another agent imports a copy, and the count is 2.

**Cause.** A run is a hash of the locations as they were masked, and the patterns for escaped slashes, missing schemes and spaces in passwords had been left out. To put them back would only move the bug to what de97a1f imported.

**Fix.** Where the two spellings differ, the claim has both names, in the form of [1280](1280-copy-of-an-old-import-across-a-split.md): 0.3.0's as its run, and de97a1f's as its report and key. It is a copy if either is used. No rule of counting changes, and nothing is read from the node.
Of 200 generated addresses the two releases differ on 86, and for all 200 the claim now has the names of both.

**Test.** `TestACopyOfAReportThatIsStoredUnderOtherNamesAddsNothing`, which runs 0.3.0.

**Cost.** Some 80 lines of patterns are back, as a stored format. Such a report's results are worked out twice. Below level 3 a claim has one name, so the copy still counts there.
A result whose own subject holds the address has had another subject since 0.3.0, and its copy is the first in that finding.

Topic: Importing
