# 151. A restore that was run again lost witnesses

Found by a model that tested restores, at 8ea00bc.

A restore into a new lab was interrupted after the first witnesses, and run again. The policy's first drop fell in the second run, which exited with 0 and left 1,000 findings with a count of 1.
A node spares only what a restore has just *added*, and remembers that only in memory. So blocks that it held already went, and so did those from before a restart.

The fix for [113](113-stalled-restore-lost-witnesses.md) mends both, with no further rule. The policy is restored last, so an interrupted restore leaves none. In a lab with a policy of its own,
a restore of several pieces fails if anything expired while it ran. `TestThePolicyIsRestoredAfterTheClaims` and `TestARestoreThatExpiryInterruptsFails` cover it.

We thought of sparing duplicates too, and did not build it. The marking is made up to a grace before the drop, so it would have doomed them before the second run began. It would do nothing for a restart,
and an agent that imports one file every minute would keep a restore "running" for ever.

Topic: Backups and exports
