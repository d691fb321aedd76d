# 552: A slew of one second refused most publishes

**Found by** a model, in an earlier check. After a time daemon had slewed one node by 1 s, 95% of the lab's publishes got 429, for minutes.

**Cause.** That of [306](306-slew-hides-a-delay.md): the error in one node's estimate of another's clock was read as a queue. **Fix.** [Flow control](../design/flow-control.md) compares no two clocks.

**Tests.** `TestAvailability`'s `TheRootsClockGains` and `TheRootsClockLoses`, in which the old protocol refused 52 and 67% of the claims, and `TestASlewedClockCausesNoRefusal`. The case that showed the bug now gets 201 for 500 publishes of 500.

**Cost.** See [507](507-overload-collapse.md).

Topic: Clocks
