# 513. With one node of three dead, moving a second stops all reads

Found by a model that read the fixes and tried to break them. The fix for 302 takes any copied folder for an old disk, and one node of three cannot vouch for it. Retiring the dead node ends it. The fix stays, since without it a copy from a minute before gave wrong answers.

**It is open.** Its case is in `test/open`.
