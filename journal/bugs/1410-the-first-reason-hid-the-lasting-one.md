# 1410. A node kept its first reason for not writing

`TestAReadOnlyDiskGivesItsReason` failed once in CI. The file system was aborted in the middle of a flush, which gave "input/output error". Every later write gave "read-only file system", and the log said so a millisecond later.
But the mesh kept the first error for as long as the fault lasted, so each refused read named that. By reading, 1a5a7f9 does the same.

Each failed probe now replaces the reason. `TestANodeGivesTheLatestReasonWhyItCannotWrite` failed before. The test on real processes is unchanged.

Topic: The store
