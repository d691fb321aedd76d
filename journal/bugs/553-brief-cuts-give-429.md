# 553: Cuts of 0.4 s gave 429 in an idle lab

**Found by** a model that checked histories. The root of five nodes was cut off for 0.4 s in every 3, and publishes were refused, also on nodes that were never cut off. Brief stalls of a flush did the same.

**Cause.** Only a silence of over 1 s was forgiven. What TCP sent again after a shorter one had waited over 500 ms, and was taken for a queue.

**Fix.** The estimate of lag went, with its rule of forgiveness. [The window](../design/flow-control.md) goes by the median of the nodes' queues, and a silent node counts as it last did.

**Tests.** `TestBriefCutsOfOneNodeAreNotLag` cuts each of five simulated nodes for 0.2 to 1 s. On 6bb436f it prints "publishes refused after cuts of rank 0 is 2, over 0". `TestABriefPauseIsNotLag` has the stalls, and the availability
tests [are back on the disk](../design/tests-that-fail-now-and-then.md) at the usual priority. The case that showed the bug gets no 429.

**Cost.** See [507](507-overload-collapse.md).

Topic: The mesh
