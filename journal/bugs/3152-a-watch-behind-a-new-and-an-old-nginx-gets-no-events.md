# 3152. A watch behind a new and an old nginx gets no events

Found by a model that tested from outside. Behind two nginx with their defaults, the inner one of 1.29.7 or later and the outer one older, a watch
gets no event.

**Steps:** put two nginx before a node, with nothing but proxy_pass. Since 1.29.7 nginx speaks HTTP/1.1 upstream, and adds no header. Start `echomem
watch --min-count 1`, and publish an observation.

**Right:** the watch prints the finding within a few seconds, as it does when both are old.

**Promise:** "nginx's defaults work, also two in a row." (docs/containers.md)

**Cause:** internal/api/proxies.go, padding: "nginx by default shows it only by speaking HTTP/1.0", which is no longer so. The inner one removes
X-Accel-Buffering, and the outer one holds the stream until it has a buffer full.

**Fix:** a stream is padded unless the call proves that it is direct. The clients send `TE: trailers`, which nginx takes away and HTTP/2 allows. The
cost is 16 KiB after each burst of events for a reader that does not send it.

**Test:** `TestAStreamIsPaddedUnlessItsCallProvesToBeDirect`, which failed before.

Topic: Watches and the pager
