# 3006. A wild jump was refused for false causes

Found by a model that tested the unchanged program from outside. The import said that the most exploitable sort of crash told nothing of the program.

**Cause.** The sanitizer's own failure to unwind was taken for a second report.

**Fix.** After its hint of a wild jump, that line ends the report. The refusal says what happened, and to observe it by hand.

**Test.** `TestAWildJumpIsRefusedAsThat`.

Topic: Importing
