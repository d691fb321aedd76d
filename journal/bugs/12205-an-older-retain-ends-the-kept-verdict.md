# The `retain` of 0.5.0 ends the kept verdict (12205)

A model testing real processes raised `--claims` with the command of 0.5.0, in a lab that kept the verdict `exploitable`. That should only keep more, but the lone exploitable sightings expired.

That release reads the policy without its verdict, and signs the rest again. A node took the result for a policy with no verdict.

A node now refuses, with 422, a policy that would end the verdict without saying so. `retain --all` passes, since nothing then expires.
Carrying the verdict over was the other choice. But nodes of 0.6.0 would then follow another policy, so it would have had to wait for a new level.

**Left.** A node of 0.6.0 that is asked still takes it, and its peers then do.

Test: `TestAPolicyEndsAKeptVerdictOnlyIfItsSignerKnowsOfThat`.

Topic: Expiry
