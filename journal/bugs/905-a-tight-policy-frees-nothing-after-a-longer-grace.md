# 905. After a longer grace, a policy as tight as the first frees no disk

Found by a model that read the fix for [870](870-a-longer-grace-deleted-the-undo.md), which caused it.

A drop filled two followers. The operator gave `--grace 24h`, then a looser policy for which they lacked room, and then the first `--claims` again. All three nodes still refused reads 40 s later. Adding the first `--grace` frees them.

Later policies keep the 24 h, and one with a longer grace than the drop's ends no wait. The fix stays, since before it those nodes answered only because they had deleted the claims.
Not tried: to end the wait also for a policy that keeps less than the one before it.

[A drop is final](../design/a-drop-is-final.md) has fixed it, by removing the undo.

Topic: Expiry
