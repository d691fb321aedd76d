# 3552. A watch that is told to wait floods its proxy

Found by a model that tested from outside. `echomem watch` asks again thousands of times a second if it is told to wait for 3 s or more.

**Steps:** run `echomem watch` through a proxy. Have the proxy answer 503 with `Retry-After: 5` for 4 s, as for a node that restarts.

**Right:** it waits, as it does with `Retry-After: 1`, and then goes on.

**Promise:** "They back off, and respect Retry-After." (docs/agents.md) "It outlasts restarts of the node" (docs/reference/commands.md, watch)

**Cause:** Client.retry returns at once if the wait is longer than its patience, which is 3 s for a command, and watchOnce in cmd/echomem/watch.go
calls Next again with no pause. It also writes a warning each time.

**Fix:** a watch with no file waits as the pager does, by the same function.

**Test:** `TestAWatchWithNoFileWaitsAsLongAsItIsTold`, which failed before.

Topic: The API, clients and the page
