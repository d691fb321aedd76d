# 3153. HEAD of a stream hung the next request

Found by a model that tested the unchanged program from outside. Behind a current nginx, that was another agent's publish.

**Cause.** A route for GET takes HEAD too, and its handler streamed for ever on a connection that seemed free.

**Fix.** A stream refuses HEAD with 405.

**Test.** `TestAStreamHasNoHead`, which failed before.

Topic: The API, clients and the page
