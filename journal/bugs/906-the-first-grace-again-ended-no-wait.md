# 906. The first grace again did not end a lengthened wait

Found by a model that read the fix for [870](870-a-longer-grace-deleted-the-undo.md), which caused it. The grace went from 20 s to 24 h and back. Nodes with room went on keeping what they had dropped, and refused `drain`.

A wait could only be lengthened. The fix and the test are those of [904](904-a-longer-grace-was-lost-on-an-unready-node.md), after which the first case drained.
By reading, a node that has dropped again under the longer grace still waits that out.

Topic: Expiry
