# 1120. A crowded lab stores half of its capacity in a heavy overload (open)

Found by a model that measured the new gate. 60 nodes on two cores store about 940 single claims a second. Offered 9,000 for five minutes, they stored 500, and refused 0.3% of reads and 0.7% of quiet publishes.
Runs of 10 to 15 s stored from 110 to 550, and refused up to 41% of reads. Batches of 100 fare alike, with a delay of 3 to 4 s.

**Cause.** Refusals take about a third of the processor, much of it in the kernel. At the onset, publishes wait for up to 3 s before any is refused, and each holds a new connection. That the onset costs most is a guess from the profile.

Without the room that the window lends to a main sender (`unused` in `flow/room.go`), five of five paired runs stored more, four of them by 17 to 30%. That was left, since it serves bursts.

[Serving agents in turn](../design/serving-agents-in-turn.md) has what was tried. The case is in `test/open/long`.

[Cheaper and earlier refusals](../design/cheap-refusals.md) closed most of the gap, and that entry gives the limit. Removing `unused` made no clear difference after them.

Topic: The mesh
