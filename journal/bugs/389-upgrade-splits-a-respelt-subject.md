# 389. The upgrade split a finding whose subject has `cve-` after a wide mark

**Found by** a model that read the fixes and tried to break them.

**How it showed.** One agent observed `libpng：cve-2031-0042` on 0.2.0, and another sent the same bytes after the upgrade. They made two findings of 1.

**Cause.** The fix for [336](336-cve-after-a-curly-quote.md) signs such an id in upper case, and stored claims keep their spelling.

**Fix.** A node that holds the finding in its former spelling signs that spelling, as if the request had named it by `finding`. We had feared to let a finding depend on what has arrived. But a lab stops to upgrade, so
its nodes hold the old finding before any new claim is made. MCP's guard and the importer's search for withdrawn claims work out a finding's id for themselves, so they look under both spellings.

**What did not work.** Hashing the respelt subject into the finding's id needs nothing to have arrived, but changes released ids, and a pager would report a fall. Joining only when the request has the old bytes would part
MCP's agents, whose subjects are respelt before they are sent, from the rest.

**Test.** `TestAFindingWithALowerCaseIDAfterAWideMarkIsJoined`, which without the fix found both claims under `png：CVE-2031-0042 CWE-1`, and `TestTheGuardLooksInTheFindingOfAFormerSpelling`.

**Cost.** Each subject is scanned once more for a byte that is not ASCII. One with such an id takes a lookup.

**Mixed case.** The first fix missed an old finding under `Cve-`. A node now tries the id as it was sent, and the seven cases of its three letters, since MCP respells a subject before it sends it.
Our first thought was to try them all at once, on upgrading. That would make two new splits. A node of 0.5.0 in the same lab signs `CVE-`, so the mixed cases wait for level 5.
And a lab that has run since 0.3.0 may have its recent witnesses under `CVE-`, so a finding in that spelling comes first. Such a subject costs up to nine lookups, and the importer and MCP's guard ask about as many findings.
The test is `TestAFindingWithAnIDInMixedCaseAfterAWideMarkIsJoinedFromLevel5`.

**What is left.** Findings that have been split already stay two, until `same` joins them. A node that is still filling from empty signs the new spelling. Two ids in different mixed cases are met only as they were first typed. `explain` lists the other finding as similar.

Topic: Counting
