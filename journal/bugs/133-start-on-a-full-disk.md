# 133. A node that started on a full disk forgot a pending claim's one copy

Found by a model that tested disk faults. A node could not write "I am running" to `mesh.state` as it started. It later took a pending claim while cut off, and was killed. The next start read the earlier clean stop's count of 0, and looked no further.

The reported steps had stopped showing it, because a disk that takes writes again now saves the state first. But the safety of a pending claim still rested on that file. Since [131](131-pending-claims-second-copy.md), every start doubts the whole pool, whatever the file says.

`TestAPendingClaimIsCopiedWhateverTheStateFileSays` printed "never copied" without that. The cost is one audit at each start with pending claims.

Topic: The store
