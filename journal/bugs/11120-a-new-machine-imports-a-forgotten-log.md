# 11120. A new machine imports a log that the lab has forgotten

A model testing real processes found it. Under a total, a refilling node took a log from before the far horizon, and so reopened its bug.

**Cause.** An empty node has no far horizon until it has caught up, while its publishes are passed at once.

**Fix.** A file from before the node's start waits for the refill, if the lab has a total or the node has met no peer that could tell it of one. `--new` skips the wait.

**Cost.** That wait. A file that is newer than the node's start never waits for this.

**Test.** `TestAnOldLogWaitsForARefillThatMayBringAFarHorizon`.

Topic: Importing
