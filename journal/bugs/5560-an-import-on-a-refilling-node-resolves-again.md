# 5560. An import on a refilling node resolved again

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

Found by a model that tested from outside, at de97a1f too. An unchanged file was imported again while its node refilled. Its resolve closed a regression, and its sighting reopened a fixed bug.

**Cause.** The import asks after its earlier claims with a stale read, and took "not refilled yet" for "never imported". It also passed over what the node had accepted since the command began, which a refill brings.

**Fix.** A status has `refilling_since` while the node may lack claims that it acknowledged. Before each 4,000 lines, the import waits for that to go if the file is older. It then looks afresh.
To wait for `ready` instead would have stopped every import in a minority, and those of new files.

**Test.** `TestOnlyAFileFromBeforeTheNodesStartWaitsForItsRefill`.

**Cost.** One more call for each 4,000 undated lines. An old file with undated lines waits after a reboot too, until the node has met enough peers, and on a new ephemeral machine until that has filled.

**What is left.** An older node or command does not wait. Nor does a round whose node loses its disk between that call and the round's reads. A file whose clock is ahead by more than the time from its change to the node's start passes for new. Its case is 5560b in `test/open`, and nothing was tried for it.

Topic: Importing
