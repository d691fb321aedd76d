# 523. After one slow answer, publishes waited 2 s beside healthy peers

Found by a model that tested the mesh. The wait before asking a second peer grew with the worst recent lateness of any peer, up to 2.25 s. A publish gives up after 2 s, so about 40 got `local`.

The work on two trees had mended it. Each peer has its own usual time, and a peer that owes a late answer is asked last. In the reported case none of 160 publishes gets `local`, and the 99th percentile is 4 to 18 ms.

`TestOneHiccupDoesNotDelayTheNextHedge` now holds the same steps to 100 ms for each publish. Nothing more was changed.

Topic: The mesh
