# 4066. An upgrade splits a lab that was made again

Found by a model that tested from outside. Our first fix of 3623 judged a survivor by the time of its address, and shut it out. That rule is gone.

Test: `TestASurvivorThatAnEarlierReleaseLetInStaysIn`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Running a lab
