# 903. After a restart, a drain is refused for a drop that took nothing

Found by a model that read the fix for [880](880-a-drain-was-refused-after-an-empty-drop.md), of which it is the rest. A node that had dropped claims before followed a new policy late, dropped nothing, and restarted within its grace. `drain` said that it kept dropped claims, in two runs of two.

At a start, any log that has ever dropped a claim is taken to owe a reclaim. The refusal ends with the grace, and nothing is lost. No fix was tried; one is to end the wait for an undo as soon as its drop proves empty.

[A drop is final](../design/a-drop-is-final.md) has fixed it, by removing the undo.

Topic: Expiry
