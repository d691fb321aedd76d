# 4152. A broken pipe, or another restore, ends a hold too soon

Found by a model that tested the fix for [3252](3252-a-restore-pages-resolved-bugs.md) from outside. An export that was cut short released its hold. So did a `--latest` beside a whole restore, since both had one name (4162).

The first now leaves its hold to lapse, which the script `backup` checks. A hold's name now says how many snapshots are restored; only the tester's script has shown that.

Topic: Backups and exports
