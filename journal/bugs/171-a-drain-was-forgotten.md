# 171. A drained node forgot its drain

Found by a model that tested the operator's tools, at d75eae1. In a lab of two, the first node was drained. It then met a flipped bit, and reopened its store in the same process. The second node drained onto it. Both drains had exited with 0, both nodes were wiped, and 300 of 300 stored claims were lost.

The fix of [103](103-drains-vouch-for-each-other.md) kept "drained" in the mesh, which a reopening replaces. It also took a restart as the operator's word that the node stays. But a crash or a reboot is a restart too, and the nodes that get drained are the ones with bad hardware.

A drain that succeeds now leaves an empty file, `data/drained`, before it answers.

| Where | Outcome |
| --- | --- |
| In the process | Mends the reported case, and leaves the same loss after a crash. |
| In a signed record | A new kind of record, which the last release cannot read, and a second one to end it after a wipe. |
| In `mesh.state` | A full disk cannot rewrite that, and undoing it needs a new command. |
| An empty file in `data/` (taken) | It needs no block, it goes with a wipe, and `rm` undoes it. |

A rekeying that keeps `data/` removes the file. Otherwise an operator who drained each node before its rekeying, to be safe, would end with a lab in which nobody holds for anybody.

A disk that takes not even an empty file must still drain. The process then remembers, across reopenings too, and every save of the mesh's state tries the file again. Only a restart before the disk has recovered forgets the drain, and the log warns of that.

Without the fix, `TestADrainOutlastsARestartButNotAWipe` and `TestADrainThatTheDiskDoesNotNoteOutlastsAReopening` printed "the last node drained to".

The cost is a step for an operator who changes their mind: remove the file, and restart. `drain` prints that, and so does the node's log at each start. Three tests kept drained nodes by restarting them, and now remove the file first.

Topic: The mesh
