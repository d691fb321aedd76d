# 11904, 11905. The page on a node that is catching up

A model testing real processes found it. During a rebuild nobody could sign in. During a refill, Agents showed half-filled totals with no warning, and a short id led nowhere.

**Cause.** The page did not ask for the brief status, and a rebuilding node did not serve it at all. Agents and ids come from the node's own store, while the banner said that a peer answers.

**Fix.** The page is served during a rebuild and asks for the brief status. Agents warns. A short id is looked for among the claims with its clock, which a peer lists.

**Cost.** If over 1,000 claims share that clock, it asks for the whole id.

**Test.** `TestThePageWorksThroughAPeerDuringARebuild` and `TestARefillingNodeWarnsOfItsAgentsAndFindsAShortId`, in a browser behind a proxy that plays the node's part, and `TestAgentsWorkThroughARefillAndARebuild`.

Topic: The API, clients and the page
