# 247. An ordinary rekeying warned that it reached only part of the lab

A lead from a model that read the fixes. In a whole lab of three, `enrol node --replace` printed "this node reaches only part of the lab (2 of 3 nodes). The others go on without this change".

The [warning](214-authority-commands-hid-a-split.md) goes by coverage after the change, so that retiring the dead gives none. But a rekeyed node stays on the roster, and is out of reach until its new bundle runs. So every rekeying warned, and a real split looked no different.

`enrol node` now goes by what the node covered just before. Without the fix, `rekey.txtar` failed with "unexpected match for `part of the lab`". It also checks that a node which was missing before still gives the warning. The fix costs nothing.

A node that is handed its own replacement still says that no peer has confirmed it. Its peers take the record, and drop the link before they answer.

Topic: Running a lab
