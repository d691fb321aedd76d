# 515. A large pending claim never left a slow link

Found by a model that read the fixes and tried to break them, at 66d836f. A node that can send 800 kbit/s took a pending claim of 580 KB. After 60 s and 10.7 MB it still had one copy, and `drain` exited with 3.

The sender dropped a copy link whose question was unanswered for 5 s, however much of it was moving, and began again on the next. A pending claim has no other way out.

The sender cannot see its bytes move: the kernel takes them all at once, and a write says nothing of the wire. The receiver can. It now sends a *Receiving* each second while part of a frame has come, and the sender drops the link only if it has also heard nothing for 5 s. A receiver that owes an answer sends none, so one whose disk hangs is still dropped.

A limit that grows with the question's size would have to guess the slowest link, and would leave a dead peer linked for minutes.

| On real processes | Gauge at 0 after | Sent, with the drain to two hosts |
| --- | --- | --- |
| One claim of 580 KB, at 800 kbit/s | 11 s | 1.2 MB |
| 1,000 claims of as many bytes, at 400 kbit/s | 24 s | 2.3 MB |

Without the fix, `TestAQuestionThatIsSlowToCrossItsLinkIsAnswered` printed "the link was dropped while its bytes moved". Its first form only waited for the copy, and passed without the fix, because a simulated link delivers what was sent before it closed.

The cost is a new kind of frame, which a node that does not know it skips.

Topic: The mesh
