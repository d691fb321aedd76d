# 652. A node whose network flaps gives 429

Found by a model that checked recorded histories. One node of three took 120 claims a second, and was cut off six times for 0.3 to 1 s. In about one round of five, up to half of its publishes got 429. One unbroken cut gave none. Nothing was lost.

By reading, the window of claims that are abroad opens only when they come back or the node is alone. Heartbeats that pass in the gaps keep it from being alone, while its claims wait for TCP to send them again.

No fix was tried: the window is what guards the lab against overload, and there was no time to test a change to it.

**Fixed** by a longer wait where nothing shows an overload, and by ignoring the children of a node that hears no tree: see [the size of the window](../design/the-size-of-the-window.md). Twelve rounds on real processes gave no 429. `TestANodeWhoseNetworkFlapsRefusesNothing` has the case.

Topic: The mesh
