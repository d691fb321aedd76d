# 820. In Python, the parts of an explanation were never partial

Found by a model that read the client. With one of three nodes killed, `explain(id).partial` was true and `explain(id).finding.partial` false.

**Cause.** The node says once what a reply covers. Lists and batches pass that on to their items, and `explain` did not, so its parts had 0 of 0 nodes.

**Fix.** The finding, the claim, the rivals and the similar findings take the explanation's view.

**Test.** `test_an_echo_counts_once_and_a_second_observer_twice` got `(0, 0)` for `(3, 3)` without the fix.

**Cost.** None.

Topic: The API, clients and the page
