# 12212 and 13301: salvage brought a stale policy

Found by a model testing real processes. A node stopped between a mistaken policy and its undoing. The lab was lost, founded again and restored, and that node was salvaged. The policy was then in force, and the restored claims expired. The command had said nothing of it.

**Cause.** A salvage sent all of a survivor's records, as a restore does. But nothing says that a survivor had the lab's latest policy.

**Fix.** A salvage sends no policy, and says so if the lab lacks one of the survivor's.

**Cost.** A lab that is rebuilt from a survivor alone keeps everything until `retain` is run.

**13301.** A model found that the fix also left out a `retain --all` which had taken back the backup's policy, and so that policy expired all that was restored and salvaged.
A salvage now sends the survivor's policies, before any claim, if the lab then keeps more and nothing less. If the survivor's is the later, and keeps both more and less, it says so and exits with 1.

**Tests.** `TestSalvageSetsNoPolicy` and `TestSalvageBringsTheUndoingOfAPolicy`.

Topic: Running a lab
