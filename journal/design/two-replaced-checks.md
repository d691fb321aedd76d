# Two replaced checks of the simulation

7e50ae2 replaced two checks as wrong. A second model, which had written neither, planted faults at that commit and ran the old check beside the new. **Both old checks were wrong. One new check is stricter, and the other has been tightened.**

## `converge`

It now waits for agreement on claims that were let in after the load stopped. We published one such claim, and ran four seeds of one scenario.

| That claim | Old check | New check |
| --- | --- | --- |
| Is confirmed, and still spreading | Calls it lost in 2, though three nodes hold it | Passes |
| Is taken from one node | Passes | Fails in 4 |
| Is taken from all | Fails in 4 | Fails in 4 |

## The cut after a grace

The cut must wait 30 s for a node that is away, and comes 2 to 4 ms after that. The old check allowed 30 s from its last poll, which is 0 to 100 ms more. These are failures in 20 seeds.

| The cut is made | Old check | New check, at 50 ms |
| --- | --- | --- |
| As it should be | 1 | 0 |
| 100 ms or 10 s early | 0 | 20 |
| 40 ms late | 8 | **0** |
| 60 ms late | 10 | 20 |
| 150 ms late | 20 | 20 |

So it was looser for a cut that is under 50 ms late. It now allows 10 ms. In 165 seeds no cut took 4.

Topic: Tests
