# 3620. Any agent ended the wait for a restore

Found by a model that tested the unchanged program from outside. It was known as K17. After one `POST /v1/restored`, a lab that had lost every disk answered as whole and empty.

**Cause.** The route took any token that may publish. A first draft asked for a challenge, which any agent can fetch, so it closed nothing.

**Fix.** A node that waits wants the operator's token, and `restore --dir` sends it. See [the table](../design/who-may-call-what.md).

**Test.** `TestOnlyTheOperatorEndsTheWaitForARestore`, which fails without the check.

Topic: Backups and exports
