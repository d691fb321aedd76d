# 551. One legal batch made other nodes refuse work

Found by a model that tested the guards. With 11 nodes on links of 300 Mbit/s, a batch of 123 MiB had 248 of 450 publishes on other nodes refused, and ten nodes refused reads. In another run only one node did.

**Cause.** The batch was stored at once, and so spread at once. Heartbeats queued behind it for seconds. The lab's window lets a publish of any size in, and then slows everyone alike.

**Fix.** A batch of over 4 MiB is stored 256 KiB at a time, parents first, in `publish/pace.go`. It starts at 3 MiB a second, and speeds up by 1.4 each second. Once the lab is 150 ms behind it stops until that has passed, and goes on
at 0.7 of its rate. Others are slowed only from 400 ms, so the batch gives way first. The token is checked between pieces. The case then had no refusal in two runs. In a third, beside other cases on a crowded machine, 32 publishes and 7 reads were refused.
`TestALargeBatchIsStoredOnlyAsFastAsTheLabKeepsUp` printed "200 claims were stored while the lab was behind" without it.

Passing each piece through the window was not tried: it counts claims, allows two seconds' worth, and would queue the node's other publishes behind the batch.

**Cost.** The largest batch takes at least 8 s, and holds its memory meanwhile. A lab of one is exempt.

**What that left.** We did not find the cause of that third run, but this is the likely one. Python's client gives up after 45 s of silence, so after 38 s the rest is stored at once, as before. A lab that cannot carry the batch in that time, as the case's only just can, is still overloaded by the rest. Refusing the items that are left would end that, and has not been tried. Many batches of under 4 MiB at once are an ordinary overload.

**Fixed** by [passing batches through the window in pieces](../design/serving-agents-in-turn.md). The pace is now the gate's, and has no time limit, since the reply begins early. `TestAClientWaitsForABatchThatTakesMinutes` holds that.

Topic: The mesh
