# 5903. A joined pager that is behind misses a fall and a rise after its group parts

Found by a model that tested from outside. It is in de97a1f too. A paged finding stood in for a group. While the pager was stopped, the link was retracted, which left that finding
below the threshold, and another agent then saw it. The pager reported neither the fall nor the rise. Its last word, that the finding stands, is right in the end.

**Cause.** When a group parts, the watch names only its leader. So the pager marks the stand-in to be asked after, and the stand-in's next rise comes first and looks like no news.
Asking at once would not help a pager that is behind, since an answer is of the present.

**Tried.** With `regroups`, the node sent a fall for each finding that leaves a standing group and then meets no threshold. The case held. But the watch then tells the fall of findings that it never
named, which breaks the readers of `regroups` as released, and `TestAJoinedWatchTellsEachRiseAndFallOnce` failed. It was undone.

**Not fixed yet.** Left to try: send those falls under a new parameter, which the pager leaves out for a node that does not know it.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
