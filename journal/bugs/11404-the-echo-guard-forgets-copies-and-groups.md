# 11404, 11405 and 11406. The echo guard forgets copies and groups

A model testing real processes found it. An agent that had passed on a log as a copy could observe with its hash, and one run counted 2 (11404). After a sweeper's copy, the agent that ran the tool was refused (11405). Evidence that `explain` showed from a joined finding passed (11406).

**Cause.** The list of evidence did not mark a copy's pieces, so the guard took a copy for the first giver. It searched only the one finding.

**Fix.** The list has `copy`. A copy is never the first giver, and a piece that the agent itself gave only as a copy is not its own. The guard searches each finding with that verdict in the subject's group, also when the observation would start one.

**Cost.** One more read for each `observe`, and the guard's reads again for each joined subject. The first agent that recalls the evidence of a crash that has only copies now passes: it looks the same as the agent that ran the tool. A node of 0.6.0 marks no copy, so the guard is as before there.

**Test.** `TestMCPGuardTakesNoCopyForAFirstGiver` and `TestMCPGuardKnowsTheEvidenceOfAWholeGroup`.

Topic: The API, clients and the page
