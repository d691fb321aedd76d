# 4694. An upgrade makes a stopped pager skip

Found by a model that tried to break this release's fixes. The claims at its place had expired.

**Cause.** The new counting rules and the search both change the index, so the upgrade rebuilds it. That is the trigger of [3762](3762-pagers-place-expires.md). Its fix needs the place's position in the log, which an id of the last release lacks.

**Not fixed yet.** Left to try: carry the old index's name, its numbers and what it knows of thinned findings into the new one.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
