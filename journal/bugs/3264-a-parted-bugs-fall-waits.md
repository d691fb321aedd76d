# 3264. With a node down, a pager never reported the fall of a large joined bug that parted

Found by a model that tested from outside. It took links that had reached over 1,024 subjects. This is K29.

The version of such a group falls when it parts. No version is consulted between the events of one watch. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestNoVersionHoldsBackTheNextEventOfOneWatch`.

Topic: Watches and the pager
