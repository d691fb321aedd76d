# K73. Only the latest 1,024 lost ancestors brought their descendants back

The model that [designed the manifest](../design/one-manifest.md) noted it. If a restore brought only an older ancestor, the claims beneath it stayed out of the index.

**Cause.** The manifest lists only so many, and nothing else was watched for.

**Fix.** While the list is full, each cut and the end of each restore read the log's unindexed records, and look for one whose parents are all held.

That entry also notes that a full file system which copies on write may refuse the manifest. Nothing here was changed for that: a stranded record leaves the pool only after the save has succeeded.

**Test.** `TestAnAncestorThatTheListHadNoRoomForBringsBackItsDescendants`, which failed before the fix.

Topic: The mesh
