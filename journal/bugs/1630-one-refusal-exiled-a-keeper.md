# 1630. One refusal kept a keeper from being asked for 20 s

Found by the simulation: `TestAuditsDoNotFetchBackdatedClaimsThatAreOnTheirWay` received 1.056 blocks for each gained on two seeds of 28, against a limit of 1.05. Most seeds give 1.001.

It appeared with [a new root's repeat](../design/when-both-roots-fall-silent.md), which we therefore blamed. But that had ended 13 s before, and had only shifted the random draws.

**Cause.** A peer whose answer gets nowhere is asked last, until it gives one that does. So it was never asked again, and only the probe after 20 s cleared its name.
Meanwhile the publisher sent each claim to a spare as well, with the parents that this lacked, and the spare sent them up the trees again.

**Fix.** A keeper that has refused once is probed after 1 s, as one that is leaving already was.

`TestAKeeperThatRefusesOnceIsSoonAskedAgain` fails without it.

Topic: The mesh
