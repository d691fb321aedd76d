# 3560. The Go client altered a method or a link

Found by a model that tested the unchanged program from outside. Two names in Latin-1 became one.

**Cause.** Its list of texts to check lacked the newer fields.

**Fix.** It has them all.

**Test.** `TestNoTextOfARequestIsAltered` goes by the request's type, so it will notice a new field. It failed before.

Topic: The API, clients and the page
