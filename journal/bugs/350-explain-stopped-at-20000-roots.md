# 350. A claim was explained from 20,000 of its roots

Found by a model that tested the counts. A summary of 20,004 roots had `own_evidence` 2 on one node and 4 on another, and a standing witness was listed as retracted.

`dossierOfRoots` stopped at 20,000, in this node's order of acceptance, and all that followed took those for the whole. We removed the bound. The walk heeds the
request's deadline, so the answer is exact or a 503.

`TestAClaimIsExplainedFromAllItsRoots` got `[2 0 1 true]` for `[2 1 0 false]` (standing, own evidence, uncounted, more).

Cost: time and about 100 bytes for each root, while the request lasts. Refusing past the old bound would have been cheaper, but the right answer can be had.

Topic: The API, clients and the page
