# 3457. Sides that retired each other never meet

Found by a model that tested from outside. Only the roster was dialled. Retired nodes are now visited too.

Test: `TestSidesThatRetiredEachOtherMeetAgain`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Running a lab
