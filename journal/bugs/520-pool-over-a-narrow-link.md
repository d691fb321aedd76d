# 520. A pool's handover started over and over on a narrow link

Found by a model that tested the mesh. A node behind 20 Mbit/s had 13 MB of pending claims. It sent 240 MB in a minute, and no peer got half of them.

A Confirm carried 2 MiB, which took longer than the 250 ms after which another peer is asked. So the same blocks went to several, each answer came later still, and an answer from another process started the handover again.

The reported steps had stopped failing, since a peer's patience now follows its usual time. That was luck: at 8 Mbit/s in the simulation, a drain failed in 9 seeds of 12. The node's own copies now go by the [audit](131-pending-claims-second-copy.md), which asks one peer at a time and keeps what each has taken. For a drain:

| Change | Why |
| --- | --- |
| 256 KiB to a Confirm, and 2 s of patience | A page is answered in time down to about 1 Mbit/s. |
| It prefers the peer that has most of the pool | The command asks again every few seconds, and each call began with whoever was quickest. |
| It sends only claims that the peer has said it lacks | See below. |

The first two made it worse by themselves: 11 seeds of 12 failed. A trace showed each call resending all that the last had sent. One missing claim among the first 4,096 set a flag, and from then on every page went with its blocks, asked about or not. Large pages had hidden that waste.

Without the fix, `TestAPoolCrossesANarrowLinkOnceForEachHolder` printed "rank 4 is not drained after 1m0s". It now passes in 25 seeds of 25. The cost is more round trips for a large pool on a fast link, and up to 2 s before a drain leaves a frozen peer.

Topic: The mesh
