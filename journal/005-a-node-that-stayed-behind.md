# 005. A node stayed a cut behind

Found by the history checker, in two long seeds on a crowded machine. [three-starved-seeds.md](three-starved-seeds.md) has them. **It is still open.**

By reading, a node that is behind gives its marking up whenever the lab cuts again, and the lab waits for it only a grace and two markings. So one that marks at under a third of the others' pace could chase the lab for ever,
if cuts follow each other at once. That takes a grace of seconds, as in those seeds.

We tried to show it with five nodes and 300,000 claims, by letting the restarted node run for a tenth of the time, and then for 3%. It was ready after 5 s and 16 s. But the lab made no cut meanwhile, so that neither shows nor rules out the guess.
Letting the marking finish would not help, since no peer is at its cut any more. The seeds have not been run again.

At a67b6fd the case was ready after 6 s, again with no cut meanwhile. Since [004](004-expired-claims-come-back.md), a node that is behind marks again whenever another that is behind brings it an old claim, which can make its catching up longer.
