# 1940. A new root kept back what it had pulled before it led

Found by the simulation: `TestNewRootsMakeUpForWhatTheirChildrenMissed` failed on 10 of seeds 20001 to 20048 at 4b02af00. The worst took 1,149 ms, against a limit of 800.

**Cause.** The frozen root's children give up one by one, so some come to the heir before it leads. It pulls a few claims from each. On taking over it sent down all that no wave had brought, *except* what it had pulled.
Its new children got those in [the repeat](../design/when-both-roots-fall-silent.md). Its old ones only saw them listed, and asked 775 ms later. Every claim that cited one waited too.

**Fix.** The first wave names them, as it would if they had been pulled a moment later. No seed of the 48 fails, and the worst takes 628 ms. The median is as it was.
Sending the old children the repeat too would cost each of them hundreds of blocks for the sake of three, so we did not try it.

`TestANewRootNamesWhatItPulledBeforeItLed` fails without it. Two earlier forms of that test timed the claim's arrival, and passed without the fix, because it came some other way.

Topic: The mesh
