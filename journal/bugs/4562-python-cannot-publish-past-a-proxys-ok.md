# 4562. Python could not publish past a proxy's OK

Found by a model that tested the clients from outside. A gateway answered `/healthz` with `OK` as `application/json`, and every publish failed. No release had it.

**Cause.** The fix of 3563 took all JSON that does not parse for a reply that was cut.

**Fix.** Only what starts as a node's reply does is taken for one.

**Test.** `test_a_proxy_may_call_its_answer_for_the_health_json`, which failed before.

Topic: The API, clients and the page
