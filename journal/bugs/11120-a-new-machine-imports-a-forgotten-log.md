# 11120 and 13153. A new machine imports a log that the lab has forgotten

A model testing real processes found it. Under a total, a refilling node took a log from before the far horizon, and so reopened its bug.

**Cause.** An empty node has no far horizon until it has caught up, while its publishes are passed at once.

**Fix.** A file from before the node's start waits for the refill, if the lab has a total or the node has met no peer that could tell it of one. `--new` skips the wait.

**Cost.** That wait. A file that is newer than the node's start never waits for this.

**Test.** `TestAnOldLogWaitsForARefillThatMayBringAFarHorizon`.

**13153.** A model that tested this fix found that with no total, a job's new node imported no log while its peers were away. A node that has met no peer now holds up only a file that is over an hour old, and only until it meets one. A far horizon that is nearer than an hour is missed there. `TestWithNoTotalOnlyAnOldLogWaitsAndOnlyForAPeer` shows it.

Topic: Importing
