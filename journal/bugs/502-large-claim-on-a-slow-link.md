# 502: One large claim took a node on a slow link out of the lab

**Found by** a model that tested the guards. A node received 800 kbit/s, and a claim of 580 KB was published elsewhere. 75 s later the node lacked it and refused every read, though it had received 6.8 MB.

**Cause.** A link was heard from only when a whole frame had come. This one needs 6 s, so the link was dropped as silent, after 5 s in a tree and 3 s in a pull. Each try began at the first byte.

| Option | |
| --- | --- |
| Split a block over frames | A change of protocol, and a buffer for each link. Not built. |
| Wait longer for a larger frame | It has to guess the link's speed, and leaves a frozen peer later. Not built. |
| **Count bytes as a sign of life** | Chosen. A read that leaves its frame unfinished tells the protocol so, at most twice a second. |

The node now has the claim and is ready after 7 s, for 676 KB received. It took 14 s with the sender's link slow instead, and 34 s at 200 kbit/s. Bytes renew no watermark, so an answer covers no more than it did.

**Test.** `TestAFrameThatIsSlowToComeIsNoSilence` sends one frame over 7 s. Without the fix it printed "connection reset by peer" after 5 s. The case had assumed two leaves among three nodes, and now takes the two with the fewest children.

**Cost.** One look at the clock for each TLS record of a large frame. A peer that trickles keeps its link, but a pull must still bring 1 MiB or 1,000 claims in 20 s, or end.
So, by reading, a frame that takes longer than that crosses only along a tree: for this claim, on a link under about 240 kbit/s.

Topic: The mesh
