# 4212. An old data folder in a fresh bundle is trusted

Found by a model that tested from outside. An old copy of `data/` that is put into a freshly installed bundle is trusted, and so ends a lost lab's
wait for its restore.

**Steps:** as 3700, but the file backup has only `data/`. A claim gets 201 after that copy is made. Every disk is lost. All three machines are
installed again from their bundles, and one gets its `data/` back from the copy.

**Right:** no read is answered until a restore, as when the whole folder is put back.

**Promise:** "Putting back an old copy of `data/` is the loss of that disk"; "A node with an empty, damaged or old disk counts towards no majority
until it has caught up" (docs/guarantees.md).

**Cause:** manifest.Judge takes `copied` from the outer copy alone, and `putBack` needs one. An inner copy that is Trusted, with the outer one
missing, gives no doubt. With one disk lost it likewise makes a majority. CONTROL puts back the manifest beside `data/` too.

**Fix.** A store whose folder shows no sign of having run is an old disk. The first draft also doubted a `data/` that was renamed into a new key's bundle, which `TestAWipedNodeWaitsForPeersThatAreBeingRekeyed` does. That is now doubted only if it is a copy.
The tests are `TestAStoreInAFolderThatHasNeverRunIsDoubted` and `TestJudge`. [The design](../design/counting-only-on-evidence.md) has the cost.

Topic: The mesh
