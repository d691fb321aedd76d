# 1942. The second root could follow the first tree between two waves

Found by the simulation: `TestTheSecondTreeCarriesNoBlocksWhileTheFirstIsWell` failed on 3 of seeds 21001 to 21030, each time at 520 claims a second.

**Cause.** In a quiet lab the second root names a few of the first tree's waves at once. Whether it has waited for enough depends on the length of a wave, which follows the load.
It asked that at every input, so a slight rise could change the answer 54 ms after the last wave had come. It then took the claims of the next for late, and sent their blocks.

**Fix.** It decides once, as each wave arrives. The three seeds pass. The scenario shows the fault on only one seed in ten, and there is no direct test.

Topic: The mesh
