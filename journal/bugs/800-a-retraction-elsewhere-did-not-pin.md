# 800. A finding that reached `--keep-count` by a retraction elsewhere was deleted

Found by a model that tested the core. It needs no fault.

**How it showed.** Ada concluded a finding from two jobs' crashes, and Bo and Cy each observed it with one of those runs, so it counted 1. The lab marked. Within the grace Ada retracted her crashes, and every node showed 2, which the policy keeps.
Ten seconds later every node dropped the finding for good.

**Cause.** For a claim that came after the marking, only its own finding was judged again. A retraction also makes conclusions in other findings fall, and the copies of their runs then stand. The watch knew that, and the marking did not.

**Fix.** The marking asks the watch's own question, `shakenBy`, and pins each of those findings that now has the count. Voids and revocations were already judged across all findings.

**What was weighed.** Treating a retraction as a new record, with `Reconsider`, is one line. But that judges every finding with several steps again, and retractions come all the time.

**Test.** `TestARetractionAfterTheMarkingPinsTheFindingsThatItRaises`, on a real store. Without the fix both witnesses were gone. The first case then kept its count of 2 on three nodes.
The marking's random model could not have found this: its conclusions do not fall with their roots, and still do not.

**Cost.** Between a marking and its drop, each retraction reads the list of its agent's later conclusions. No format or protocol changed.

Topic: Expiry
