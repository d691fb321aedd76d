# 3202. `next` did not offer a joined bug whose other witness fell with its root

Found by a model that tested from outside. A node that had been asked before offered nothing.

A retraction made it look again at the findings that it touched, but not at their groups. It looks at the groups too. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAJoinedBugIsOfferedOnceAMembersConclusionFalls`.

Topic: Counting
