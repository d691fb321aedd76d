# 501. A backlog never crossed a narrow link

Found by a model that tested the mesh. Time-outs counted whole frames, so one that took longer than the limit ended the pull, and the next began again.
The cause, the fix, its test and its cost are those of [502](502-large-claim-on-a-slow-link.md). The reported case now has equal digests 12 s after the heal.

Topic: The mesh
