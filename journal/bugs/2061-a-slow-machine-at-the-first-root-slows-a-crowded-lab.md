# 2061. A slow machine at the first root slows a crowded lab (open)

1,000 nodes ran on 32 machines of 8 cores, at 4b02af00. The first root's machine was held to 20 disk operations a second for 20 s. The others refused 7,000 publishes with 429, and their p99 until a claim counted was 3 s, against a target of 400 ms.
With that machine's link at 50 Mbit/s it was 3 s too. A slow inner machine did far less harm.

The logs of the slow disk show this, by seconds after it began:

| Second | What happened |
|---|---|
| 2 | 64 uplinks were replaced in the first tree. |
| 3 to 4 | 30 nodes stopped being ready. The root did not. Two other machines whose records were read stayed mostly idle. |
| 8 | More uplinks were replaced, and the refusals began. The load had a burst about then. |
| 9 to 17 | Those two machines were nearly full. |
| from 10 | The root stopped being ready. 54 nodes on sound machines each pulled over 4,096 claims, each from another peer. Nodes on sound machines stopped being ready 51 times. |

So slow nodes are left, and the harm is not a steady wait for the root's disk. Sound nodes fell thousands of claims behind, which the second tree should have prevented, and then seem to have searched as in a heal, which is dear ([2060](2060-a-lab-that-all-catches-up-is-slow-to-be-ready.md)).
Why they fell behind is not known. The slow link was not looked into.

Its case crowds 24 real nodes onto four cores. The one try of that was stopped after 100 s, before its verdict. On six cores the p99 was 303 ms with a slow disk, and 891 ms with a slow link.

The simulation does not show it. With 42 nodes, a root whose disk stops for 10 s just as the load goes from 1,333 to 5,332 claims a second costs the others a p99 of 107 to 145 ms and no refusal, even when storing the burst takes 85% of each node's time.
The simulation charges nothing for frames or dials.

Topic: The mesh
