# 341. A second witness split the count

Found by a model that tested 0.2.0. Some nodes had dropped the first witness and some had not, so a second gave counts of 1 and 2 at full `connected`. The fifth promise had been weakened to allow that.

With [cuts](../design/expiry-by-cuts.md) no watermark passes between nodes that have dropped differently, and nodes at one cut take the union. The promise is whole again. The cost is that a node which is behind is `catching_up` until it has dropped.

The script that showed the bug now proves little: it waits for one node to drop before another, and reports that all dropped at once. `TestASecondWitnessGivesOneCountWhoeverHasDroppedTheFirst` forces that state by stopping a node.
`TestASecondWitnessSavesTheFirstFromACut` has it in the simulation.

Topic: Counting
