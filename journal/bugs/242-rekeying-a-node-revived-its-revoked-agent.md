# 242. Rekeying a node gave its revoked agent a working token

Found by a model that read the fixes of [212](212-rekeying-let-a-reader-publish.md) and [213](213-restore-revived-a-revoked-agent.md), which missed this path.

An agent was revoked, and its node was rekeyed from the members file with `enrol node --replace`. The agent published with 201, and the count went from 1 back to 2. Nothing named it.

A revoked name may be enrolled again, and the command enrolled every name on its list. Now `--replace` signs nothing if the list has a revoked agent, and names them all. The agents of a node that is itself revoked may come back with it.

An old list cannot be told from a wish to bring the agent back. Leaving the agent out would have served the first, but a script that meant the second would get exit 0 and a bundle with a key missing.

Without the fix, `TestRekeyingANodeBringsBackNoRevokedAgent` printed "with the revoked agent, rekeying gave <nil>". The cost is that the operator must take such a name off the list.

Topic: Running a lab
