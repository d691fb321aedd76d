# 512. A restart during the upgrade's rebuild makes a sound disk pass for an old one

Found by a model that tested the operator's tools, at 8ea00bc. Only the process that found the old index looks for the renumbered position, and that fact is not saved. The cause is otherwise that of [511](511-rebuild-under-a-policy.md).

**It is open.** Its case is in `test/open`. No fix has been tried.
