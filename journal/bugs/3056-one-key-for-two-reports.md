# 3056. A regression went out under the key of a fall

Found by a model that tested from outside. A receiver that drops repeated keys lost the page.

A pager that starts from a copy of its file uses its numbers again. A key also has a digest of what its report says. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAPagerFromACopyOfItsStateUsesAKeyAgainOnlyForTheSameNews`.

Topic: Watches and the pager
