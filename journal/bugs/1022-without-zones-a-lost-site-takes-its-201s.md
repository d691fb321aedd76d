# 1022. Without zones, a lost site takes its 201s

Found by a model that tested from outside. A site that is cut off goes on giving 201 with both copies inside it. [Zones](../design/zones.md) fixed that for labs that name them.

**Cause.** Without zones, nothing tells a node which machines can be lost together.

**An attempt.** We built a rule that a node with no zone gives 202 while it reaches under 45% of the lab. Of 20 simulated nodes a site was cut off, took 200 publishes in 20 s, and was destroyed.

| Nodes in the site | 201s lost now | With the rule |
| --- | --- | --- |
| 6 | 200 | 41 |
| 10 | 200 | 200 |
| 14 | 200 | 200 |

The 41 are from the 4 s in which the site cannot yet know that it is cut off. With three nodes of five merely down, the other two gave no 201 of 200, though two disks are all that one promises.
So the rule costs availability and makes no new promise true. It was not kept.

**A second attempt.** To close those 4 s, we had each 201 wait until the node had heard from 45% of the lab since the publish, as a fresh read does. On real processes:

| The lab | With the rule |
| --- | --- |
| Two nodes of five are cut off and destroyed | They give 202, so no 201 is lost. |
| Two of four, or three of five | The 201 is still lost. |
| Three of five are merely down | Five publishes of five get 202 after 2 s, where all now get 201. |

A site that is cut off sees just what it would if the others were down. So any rule that saves its 201s takes them from a lab with as many dead machines. This one was not kept either.

To outlast any minority, each 201 would have to wait for a majority's flushes, and an even split would give none.

Fixed: [a lab must now say what its sites are](../design/the-operator-says-the-sites.md).

Topic: The mesh
