# 3565. `--from now` lost a page if its node did not answer at the start

Found by a model that tested from outside. A bug that was confirmed 2 s after the start was skipped.

The command waited for the node's status before it read the clock. It asks for the status beside the watch. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAStreamBeginsAtOnceAndOnALineOfItsOwn`.

Topic: Watches and the pager
