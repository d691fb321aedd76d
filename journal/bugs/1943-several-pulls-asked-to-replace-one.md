# 1943. Several pulls asked for turns at once, to replace one that was starved

Found by the simulation: `TestPeersThatAreAllSlowAreSeldomChanged` counted 9 requests for a turn on 2 seeds of 90, against a limit of 8. It changed its peer only four times.

**Cause.** Once a backlog is starved, each other pull that is large asked its own peer for a turn. Only the first could use one, and the rest kept other nodes from those peers for nothing.

**Fix.** One asks at a time.

Topic: The mesh
