# 3768. A watch put a page on a line that was cut short

Found by a model that tested from outside. After a full disk, that page could not be read from the file.

The next run appended to the half line. It ends the line first. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAStreamBeginsAtOnceAndOnALineOfItsOwn`.

Topic: Watches and the pager
