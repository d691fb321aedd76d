# 515. A large pending claim never leaves a slow link

Found by a model that read the fixes and tried to break them, at 66d836f. A node that can send 800 kbit/s took a pending claim of 580 KB. After 60 s and 10.7 MB it still had one copy, and `drain` exited with 3. By reading, a link whose question is unanswered for 5 s is dropped even while its bytes move.

**It is open.** Its case is in `test/open`. No fix has been tried.
