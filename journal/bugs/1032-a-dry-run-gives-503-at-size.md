# 1032. A dry run gave 503 in a large store

Found by a model. `retain --dry-run` gave 503 at 150 million claims, and by estimate from 33 million. Setting a policy then advised `--yes`, so the check for a typo was lost.

**Cause.** The work ended with its call, after 50 s, and each retry began again.

**Fix.** Each preview is a job, named by its parameters and the records that bear on it. A call waits for up to 50 s, and then gets 503 `in-progress` with the share that is done.
The same call joins the job. An answer is given once, so a later call is never stale. A job that nobody asks about for a minute ends.

| Other option | What is against it |
| --- | --- |
| 202 and a job's address | A program that follows the last release's docs would take that for the answer. It already retries a 503. |
| Keep the reply open with spaces, as a drain does | The status is sent before the outcome is known, and a broken connection loses the work. |
| Estimate from a sample | What stays depends on chains of ancestors, which a sample misses. |

`TestADryRunOutlivesItsCallAndTheSameCallJoinsIt` holds it. On a busy machine a real node with 6 million claims took 11 s, and 14 s with a total, in calls of 2 s each. We did not run it at 150 million.

Topic: The store
