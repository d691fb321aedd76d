# 541. Many drains at once killed a node

Found by a model that tested the guards. Each drain listed the whole pool for itself, and a read-only token could start 400.

The fix for [103](103-drains-vouch-for-each-other.md) runs one drain at a time, which ended this too: the reported case now peaks at about 210 MiB.
`TestDrainsOfOneNodeRunOneAtATime` fails if a second is let in. The cost is that a second drain waits for the first.

Topic: The mesh
