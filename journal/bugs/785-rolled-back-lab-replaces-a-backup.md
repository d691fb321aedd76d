# 785. Once the horizon has passed a partial loss, an export replaces the backup

Found by the model that fixed [199](199-unflushed-node-exports-nothing.md), of which it is the rest. A lab of one was exported, and put back from an older image. A policy then moved the horizon past a finding with a count of 2 that only the backup held.
The next export took its two claims for expired ones, and replaced the file.

It takes the loss of every copy of some claims but not of all, and a horizon that passes them before anyone restores. Until it does, each export is refused.

To tell which old claims a policy would have kept takes a marking over both files. The fix for 199 tries only what needs none: the two must share a claim. Naming some kept findings in the header would be a sample,
and a void or a late copy of a run lowers a count, so it would also refuse sound exports. We did not build that.

Since [850](850-healthy-lab-stops-its-backups.md) a false alarm costs one failed export, so we weighed two blunt rules, and built neither. To keep every file with a claim that the next lacks would keep each night's under a policy, until the disk is full.
To doubt a file whose latest claim is gone would catch a lab that went back, but also each export of a healthy lab that exports less often than it keeps claims.

**Closed** by [one rule](../design/replacing-an-export.md) in place of all of the above: an old file goes only if the new one has all its claims.

Topic: Backups and exports
