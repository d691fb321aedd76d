# K42. A test started labs until it won a race

Found by a model that read the tests. `TestAStoredClaimsCopyExpiresThoughItsParentNeverCame` needs a keeper to get a claim without its parent.
It cut the keeper off, and then had to publish both before the trees noticed, in under a second. If it lost, it started another lab.

It now waits for the trees to part, publishes the parent, and lets the claim through on the link for second copies, which stays open for 20 s while nothing is asked on it. Its assertions are the same.

It passed 24 times of 24, four at a time on six busy cores. With [1900](1900-a-stored-claims-copy-is-pending-for-good.md)'s fix taken out of the keeper, it fails.

Topic: Tests
