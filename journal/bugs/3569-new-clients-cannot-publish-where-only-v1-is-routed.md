# 3569. New clients cannot publish where only `/v1` is routed

Found by a model that tested from outside. Upgraded commands cannot publish through a proxy that routes only /v1 and gives 503 for the rest. The
changelog does not say so.

**Steps:** put a proxy before a node that passes on /v1 alone, and answers 503 where it has no route, as HAProxy does. Run `observe` of the last
release through it, and then this release's.

**Right:** both are stored, as they are if the proxy answers 404, or the changelog says that clients now need /healthz.

**Promise:** CHANGELOG.md lists the breaks. The last release's clients called nothing outside /v1 to publish.

**Cause:** compareClocks in client/clock.go takes a 502, 503 or 504 of GET /healthz for the node's absence, so Publish never sends the claim.
NodeClock._compare in python/echomem/clock.py does the same.

**Not fixed yet.** Left to try: if `/healthz` fails with a reply that is no node's, take the clocks to agree, and send.

Its case is `test/open/3569-new-clients-cannot-publish-where-only-v1-is-routed.py`.
