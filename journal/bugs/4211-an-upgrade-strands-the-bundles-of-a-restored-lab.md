# 4211. An upgrade strands the bundles of a restored lab

Found by a model that tested from outside. In a lab with no founding number, an old ephemeral bundle refused the later founders. Only permanent nodes make that test now.

Test: `TestASlotsBundleStillJoinsALabThatAnEarlierReleaseMadeAgain`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Running a lab
