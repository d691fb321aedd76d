# 3360. A stuck verifier keeps its finding past every patience

Found by a model that tested from outside. A verifier that keeps asking and never answers takes its finding again each time that patience runs out, so
nobody else gets it.

**Steps:** one finding needs a second witness. Bob is offered it, fails on it, and asks again, as a verifier in a crash loop does. Cy, on the same
node, asks every half second, just after Bob. Patience is 2 s, and they go on for six times that.

**Right:** Cy is offered it once Bob's patience has run out. Cy is only ever told that one is waiting.

**Promise:** "If one does not answer within `--patience` (10 minutes), another is offered its finding." (docs/triage.md) "Each time that `patience`
runs out, one more agent is offered it." (docs/reference/api.md)

**Cause:** query/next/search.go. Once Bob's offer has lapsed, his next call finds the finding free, and offer gives him a new one with a whole new
patience. So whoever asks first after each lapse wins, and that is the agent that asks most often.

**Fix:** a node remembers to whom it has left each finding, and who was told to wait for it. An agent that has had a turn gets the next only after
those, and after other nodes' head start. A waiter that goes away delays it by one patience at most. The first fix gave such an agent the finding with no
hold, which caused [4690](4690-a-late-verifier-gets-another-finding-at-each-call.md) and 4691.

**Test:** `TestVerifiersThatKeepAskingAndNeverAnswerTakeTurns`, which failed before.

Topic: The API, clients and the page
