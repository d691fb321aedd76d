# 3361. A rebuild without an enrolment raised a version

Found by a model that tested from outside. Two nodes with equal digests gave 1 step and 2.

A derivation from an unknown key was taken for a conclusion, and counted twice once it proved borrowed. It counts once. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestARebuildThatLacksAnEnrolmentChangesNoVersion`.

Topic: Running a lab
