# 4693. An upgrade stops a running follower

Found by a model that tried to break this release's fixes. Its last claims were a backdated import that had since expired.

**Cause.** The new counting rules and the search both change the index, so the upgrade rebuilds it. That is the trigger of [3564](3564-follower-stops-when-its-last-claim-expires.md), whose case shows it.

**Not fixed yet.** Left to try: carry the old index's name, its numbers and what it knows of thinned findings into the new one.
