# 386. Rekeying the far side of a split made the small side ready

Found by a model that read the fixes. One node of three was cut off, and refused reads. Once the other two were rekeyed through it, it answered with a count of 1 where the lab had 3.

The two were marked as joining, so it was all of the nodes that counted. The cause, fix and cost are those of [159](159-drop-ignored-a-rekeyed-node.md), and `TestANewKeyIsJoiningOnlyIfTheLabDidNotCountOnTheOld` shows it.

Topic: Running a lab
