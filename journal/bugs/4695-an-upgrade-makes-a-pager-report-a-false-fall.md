# 4695. An upgrade makes a stopped pager report a false fall

Found by a model that tried to break this release's fixes. A total had thinned the finding meanwhile.

**Cause.** The new counting rules and the search both change the index, so the upgrade rebuilds it. That is the trigger of [3770](3770-thinning-after-a-rebuild.md), whose case shows it.

**Not fixed yet.** Left to try: carry the old index's name, its numbers and what it knows of thinned findings into the new one.

Topic: Watches and the pager
