# 1300. `--moved` did nothing once the copy had been started without it

Found by a model that moved a node as an operator would. One node of three was dead. It stopped a second, copied the folder, started the copy, saw both refuse reads, and
started it again with `--moved`. They went on refusing. The first start had written down "untrusted" and forgotten why, so the flag had no doubt left to lift.

`mesh.state` now says when being a stopped node's copy is the only doubt.

| How it says so | Verdict |
| --- | --- |
| A flag | A peer may show the copy to be old meanwhile. An untrusted disk only saves the later epoch, so the next start would not hear it as news, and would trust the disk. |
| The node's own epoch at that start | Chosen. Admission and such a peer both raise the epoch, so nothing has to clear it. |

`TestACopyCanBeVouchedForAfterItsFirstStart` holds both cases.

Topic: Running a lab
