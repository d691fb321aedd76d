# 1941. A peer whose pull had brought nothing for 20 s could be the next one asked

Found by the simulation, once `TestAPullThatBringsNothingIsLeftForAnother` had been mended. Its liar kept the link open with `Records`, which had ceased to count as use of a link.
So the liar hung up as idle, and the test passed without its rule on half of the seeds. It now sends `CallBack`, and then failed *with* the rule on 2 seeds of 12.

**Cause.** The peer that is left rests for about a second. So does each other peer, again and again, while a small starved backlog keeps it out. Whichever rest ended first won, and the liar could hold the node for another 20 s.

**Fix.** A peer that has let its term run out rests four times as long. Starting a search at that moment, our first guess, changed nothing.

Topic: The mesh
