# 635. Five tests that passed by chance

Found by CI, and one by a model that was fixing another bug. None showed a fault of the product.

| Test | Cause | Change |
| --- | --- | --- |
| `TestAShortPauseOfItsOwnMakesNoNodeDial` failed on 6 seeds of 24 at 8ea00bc. | It paused the last node, which was a leaf when there was one tree. That is the second tree's root, whose children are right to dial. | It pauses a leaf of both trees, which has two uplinks to blame. 60 seeds of 60 pass. |
| Three rules of flow control had scenarios that passed without them. | Switched off, they failed those scenarios on only 3, 1 and 5 seeds of 8. Seed 1 happened to be among them. | Each has a test that gives it its figures directly (`flow_test.go`). The scenarios stay as they were. |
| `TestTheOperationsGuide` saw a report twice. | It killed the pager once the webhook had a report, which may be before the pager has noted that. The next pager rightly posted it again. | It waits for the note. |
| `TestAFailedFsyncIsRefusedAndTheNodeRecoversInPlace` once got an answer to a read. | By reading: background work met the broken disk before any flush of the log. The store then refuses writes, and rightly goes on with reads. One try to force that with a delay did not. | The disk breaks at the log's flush. |
| `TestANodeSignsNothingWhileItRebuilds` failed at its first call, once in 4 runs. | Probably an idle connection to the node's last run. | Its client has its own connections. |

For the rules, we considered letting a scenario fail on any of CI's four seeds. That asks less, and would have left the second rule unguarded.

`TestAvailability` also failed three ways at one instant, with about 200 threads waiting for 32 cores and stores taking 15 s to open. Other work had starved the lab, and its refusals were right.

A model that had written none of these changes judged the pause's test and the guide's as strict as before, and the rebuild's stricter. It judged two narrower. Nothing now shows that the three rules matter in a whole lab,
and the fsync's test no longer has background work meet the broken disk first.

Topic: Tests
