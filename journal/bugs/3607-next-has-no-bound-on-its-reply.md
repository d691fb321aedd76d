# 3607. `next` had no bound on its reply

Found by a model that tested the unchanged program from outside. One reply took 390 MB, and eight took a node past 1 GiB.

**Cause.** It counted findings and not their bytes. Each of 256 filters could also keep 32,768 candidates for an hour.

**Fix.** It ends at a page's bytes, as lists do: the case's reply has 25 MB, and the node peaks at 205 MiB. All filters together keep as many candidates as eight could.

**Test.** `TestNextEndsAtAPagesBytes` and `TestManyFiltersKeepFewCandidates`. Each fails without its bound.

Topic: The API, clients and the page
