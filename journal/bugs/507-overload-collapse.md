# 507: An overloaded lab took more than it could spread

**Found by** a model, in an earlier check. 60 nodes on one core were offered ten times their capacity. A minute after the load they did not agree, and all refused reads.

**Cause.** Measurements of lag lapsed, and stalls were forgiven, so a lab that was far behind read a lag of 0 and went on taking claims.

**Fix.** One window for the lab, measured in time, which stays shut when nothing is heard. [flow-control.md](../design/flow-control.md) and [old-watermarks-in-an-overload.md](../design/old-watermarks-in-an-overload.md) have the options and the tries that failed.

**Tests.** `TestALabThatIsOfferedTenTimesItsCapacityKeepsUp` and `TestALabWhoseQueuesAreInItsSocketsKeepsUp`, both simulated. In one run of the case that showed the bug, on a crowded machine, all nodes agreed and were ready 7 s after the last reply.

**Cost.** That run took only 5,200 claims of 240,000. A lab that is far past its capacity often stores less than it did: see [006](006-heal-and-overload-got-worse.md).

Topic: The mesh
