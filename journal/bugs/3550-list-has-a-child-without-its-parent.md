# 3550. A list of claims had a child and not its parent

Found by a model that tested from outside. Both had come between two pages.

The parent's id lay on a page that had been read. A list by id has only what was held at its first page. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAListByIDHasOnlyWhatWasHeldAtItsFirstPage`.

Topic: The API, clients and the page
