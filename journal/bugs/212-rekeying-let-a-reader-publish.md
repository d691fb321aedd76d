# 212. Rekeying a read-only agent let it publish

Found by a model that tested the operator's tools.

A pager's token leaked, and it was rekeyed as the guide shows, with `enrol agent --replace`. The new token's observation got 201. `enrol node --replace` did the same, and had no flag to prevent it.

Both signed from their flags alone. Now both go through `enrolAsBefore`, which keeps a name read-only if its latest enrolment is. Only `--read-only=false` gives the right to publish.
Refusing until told which is meant would have left `enrol node` needing a flag for each agent. Founding a lab again had [the same fault](213-restore-revived-a-revoked-agent.md).

Without the fix, `TestANewKeyLeavesAnAgentReadOnly` found that the rekeyed agent and the moved one could both publish. A script that used `--replace` to lift the limit must now say so.

Topic: Running a lab
