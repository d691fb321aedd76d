# 464. MCP refused a true second observation once the first witness was withheld

Found by a model that read the fix of [414](414-guard-and-withheld-evidence.md), which caused it. One agent observed with a URI such as `https://ci.example/latest/asan.log` and its hash, and was withheld. A second ran the job again, and gave that URI with the hash of its own log. It was refused as hearsay and told to give a hash, and the count stayed 1.

The node says only that a withheld claim gave what was asked for. The guard took that to be a URI with no hash, which any piece at that URI repeats. It now takes a withheld piece at the URI to have another hash. It has asked about the agent's own hash first, so a copied hash is still refused, and so is the URI alone.

The cost: if the withheld claim gave no hash, an agent that copies its URI and adds a hash gets past the guard. Telling the two apart needs the node to say whether a withheld piece has a hash, which is a new field of the API and one more fact about hidden text. It was not tried. Refusing a true witness, who has no way round, is the worse mistake. Speed and formats are unchanged.

`TestMCPTakesAnOwnHashAtAWithheldURI` got "nothing was published: other agents already gave all of this evidence" without the fix.

Topic: The API, clients and the page
