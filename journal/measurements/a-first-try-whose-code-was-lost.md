# A first try whose code was lost

Models built these changes on c19e5e64, on branches that never passed CI and were lost with their machine. No patch survives. The figures come from notes, are against 4fc47e43, and several are single runs on a noisy host.
They steered the second try, and are not the product's.

| Change | What it gave | What went wrong |
| --- | --- | --- |
| One flush for a 201 | About 0.7 of the time | |
| The short live path | 0.98 to 1.02 of a leaf's CPU, where the plan's bound was 0.71 | The protocol is only about a tenth of a leaf's CPU. |
| One signature equation for a range, and refills by ranges | About 0.9 of a refill's CPU | No faster on eight cores. Live CPU stayed at 0.94 to 1.13. |
| Publishes give way while nodes are late | `forty` refused no read at 92% busy | `roll` refused 7% at 97%. |
| A cheaper cold start | 1,000 nodes on ten cores ready in 39 s | The aim is 30. |
| Trees that follow zones | 6% of bytes crossed zones under load | 23% did in refills. |
| The heal as a stream | No read refused on crowded cores | 40% slower with orphans, and 1.71 times the bytes where `TestHeal` allows 1.5. |
| Cheaper markings | 0.45 to 1.03 of the CPU | A hot crash's cut took 2.3 times as long, in a tenth of the memory. |
| Saved folds and new lists | | 7 of 12 reads still took over 1 s cold at 15 million claims. |
| New names for a resolve's sightings | Most of 8653 | It bred four faults, and probably an open count that was 1 too high in joined findings. |
| Passed calls | Every call answered within 1 s while 12 nodes were replaced | 3,600 lines. Its fault test never passed, and `TestCrashes` failed. |

Together they added 8,700 lines. Eight authors shared 32 cores with CI, and could not run their own fault tests.

Two labs on one host confound each other. A "collapse in six runs of six" at half load came from that: alone, the same build met the limits of `tenth` and `roll`, and collapsed only from 78% busy.

Topic: Tests
