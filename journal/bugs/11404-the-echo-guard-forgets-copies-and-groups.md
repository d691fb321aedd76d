# 11404, 11405, 11406, 13150 and 13157. The echo guard forgets copies and groups

A model testing real processes found it. An agent that had passed on a log as a copy could observe with its hash, and one run counted 2 (11404). After a sweeper's copy, the agent that ran the tool was refused (11405). Evidence that `explain` showed from a joined finding passed (11406).

**Cause.** The list of evidence did not mark a copy's pieces, so the guard took a copy for the first giver. It searched only the one finding.

**Fix.** The list has `copy`. A copy is never the first giver, and a piece that the agent itself gave only as a copy is not its own. The guard searches each finding with that verdict in the subject's group, also when the observation would start one.

**Cost.** One more read for each `observe`, and the guard's reads again for each joined subject. A node of 0.6.0 marks no copy, so the guard is as before there.

**Test.** `TestMCPGuardMakesNoWitnessOfACopy` and `TestMCPGuardKnowsTheEvidenceOfAWholeGroup`.

**13150 and 13157.** A model that tested this fix found that another agent could then observe with the hash of any copy, so one run counted 2 and reopened its bug (13150). The agent that ran the tool and one that recalls a copy send the same call, so no rule takes one and refuses the other. A piece that only copies gave is now nobody's own. **That opens 11405 again**: its refusal now names `report` with `mine`, which has no guard. A copy beneath a derivation was still taken for its giver's own (13157), and is now marked, as is a report there that another's has displaced. `TestMCPGuardKnowsACopyBeneathADerivation` shows that.

Topic: The API, clients and the page
