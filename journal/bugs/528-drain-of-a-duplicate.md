# 528. The drain of a duplicate node may never end

**Found by** a model that tested the operator's tools, at d75eae1. A copy of a node's folder ran beside its original, and both were drained, as the guide says. One exited with 3 after 40 s, and was still waiting after 70. Nothing is lost.

**Cause.** A peer picks the link to pull from by the node's name, and credits only the process that it pulled from. So it may always pull from the other one.

**Fix.** A pull that is to bring a link into sync goes to that link's own process. If the open repair link leads to another, the node asks for a [call back](503-backlog-on-a-one-way-link.md), since its own dials reach only one of the two.
That holds for tree links as for copy links.

**Test.** `TestBothOfTwoProcessesWithOneKeyCanDrain` failed on each of four seeds without the fix. In the case both drains now exit with 0, in 3 runs of 3.

**Cost.** None to a format. A link to a process that has died is no longer made up for, in vain, by pulls from its successor.

Topic: The mesh
