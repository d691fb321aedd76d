# 525. With full pools, an idle lab sent the same claims for ever

Found by a model that tested disk faults. Three idle nodes sent 26 MB a second. A handover that got nowhere was due again after 50 ms, with up to 2 MiB of the same blocks.

The [audit](131-pending-claims-second-copy.md) first offers a peer 16 claims of an origin, and goes on only if it takes any. After a pass in which it took none, it is left alone twice as long as before, up to 30 s. Offering by origin matters: each has its own share of the pool, so one agent's refusals must not hide another's claims. A drain that is refused backs off too, to 1.6 s.

Without the fix, `TestFullPoolsAreLeftAlone` counted 2,376,000 blocks in a minute, where it allows 200. The reported case fell from 29 MB a second to 0.12. The cost is that room which is freed may go unused for 30 s.

Topic: The mesh
