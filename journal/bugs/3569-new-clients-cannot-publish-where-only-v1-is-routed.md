# 3569. New clients cannot publish where only `/v1` is routed

Found by a model that tested from outside. Upgraded commands cannot publish through a proxy that routes only /v1 and gives 503 for the rest. The
changelog does not say so.

**Steps:** put a proxy before a node that passes on /v1 alone, and answers 503 where it has no route, as HAProxy does. Run `observe` of the last
release through it, and then this release's.

**Right:** both are stored, as they are if the proxy answers 404, or the changelog says that clients now need /healthz.

**Promise:** CHANGELOG.md lists the breaks. The last release's clients called nothing outside /v1 to publish.

**Cause:** compareClocks in client/clock.go takes a 502, 503 or 504 of GET /healthz for the node's absence, so Publish never sends the claim.
NodeClock._compare in python/echomem/clock.py does the same.

**Fix:** if a proxy refuses `/healthz`, the clients ask `/v1/status`, which now gives the time too. Taking the clocks to agree was the other choice.
It would have let a wrong clock date claims for a minute after each restart of a node behind nginx.

**Test:** `TestTheNodesTimeIsHeardThroughAProxyThatRoutesOnlyV1` and `test_a_proxy_may_route_only_v1`.

Topic: The API, clients and the page
