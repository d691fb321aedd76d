# 3553. Python could not publish where a proxy answers `/healthz`

Found by a model that tested the unchanged program from outside. Each publish failed after 15 s.

**Cause.** A reply with no body and no length was taken for one that was cut, and a 204 has neither.

**Fix.** A 204 is whole.

**Test.** `test_a_proxy_may_answer_for_the_health`, which failed before.

Topic: The API, clients and the page
