# 3154. A slow import behind a current nginx gets no answer

Found by a model that tested from outside. Behind nginx with the defaults of 1.29.7 and later, an upload that takes over 15 s to reach the node gets
no answer, however often it is tried.

**Steps:** put nginx, with nothing but proxy_pass, before a line of 20 KB a second to a node. `echomem import` 200 claims of 2 KB.

**Right:** the import ends soon after the node has the claims, as it does with nginx's older defaults.

**Promise:** "nginx's defaults work", and "pass the `Echomem-` headers on" (docs/containers.md).

**Cause:** internal/api/progress.go, reportProgress: nginx passes Echomem-Progress on, but takes a 100 Continue from upstream for the final reply (its
log says 100), and the true reply for that one's endless body. Only HTTP/1.0 had spared it.

**Fix:** the clients ask for progress with `Echomem-Progress-If: direct`, which the node gives only if their `TE` header has come through
([3152](3152-a-watch-behind-a-new-and-an-old-nginx-gets-no-events.md)). Behind any nginx an upload must therefore reach the node within a minute of
leaving the client.

**Test:** `TestOnlyACallerThatAsksHearsThatItsUploadIsArriving`, which failed before.

Topic: Importing
