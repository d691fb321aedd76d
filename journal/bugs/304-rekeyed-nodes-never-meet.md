# 304. After every node was rekeyed, each answered as a whole lab

Found by a model that tested the operator's tools. Three nodes got new keys with one command. 70 s later each was ready at "1 of 1", gave 201 with one copy, and counted 1 where the lab had 3.

An address belongs to an enrolment, so a replaced node left the roster until its new key announced itself. With all replaced, each roster had one node, and nobody to announce itself to.

`enrol node` holds the new key as it writes the bundle. For a name that has run before, it now signs the first address too, marked as joining. So the node keeps its place: peers dial it, a publish that has no other peer is `local`, and a drain waits for it. A joining node is left out of the fractions, unless all are joining. Then the first needs all the others, as at a lab's founding. That mark proved [wrong for a node that had joined](159-drop-ignored-a-rekeyed-node.md).

Doing so for every new node would have been simpler, and would have mended [506](506-late-bundle-never-joins.md) too. But enrolling 797 machines would then show a lab of 3 as "3 of 800", and make a lone founder's publishes wait 2 s for nodes that do not exist yet.

Without the fix, `TestNodesThatAreAllRekeyedMeetAgain` got `stored` from a node that ran alone. The cost is that a replaced node shows as missing until its bundle runs. If all are replaced at once, all must be started before any is ready.

Topic: Running a lab
