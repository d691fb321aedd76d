# 528. The drain of a duplicate node may never end

**Found by** a model that tested the operator's tools, at d75eae1. A copy of a node's folder ran beside its original, and both were drained, as the guide says. One exited with 3 after 40 s, and was still waiting after 70. Nothing is lost.

**Cause, by reading.** A peer picks the link to pull from by the node's name, and credits only the process that it pulled from. So it may always pull from the other one.

**It is open.** Its case is in `test/open`. No fix has been tried.
