# 4675. One new line makes an unchanged file new

Found by a model that tested from outside. 3555 and 3556 remained after a refused line, or after a new file in the same command.

**Cause.** Any new line made all later ones in its finding new, in any file.

**Fix.** That holds only within one file. It was checked on real processes, and has no Go test.

That left a line that is refused at each import (4675b). To renew lines only after a new retraction mended that, but bred 4730 and 4731, and was undone.
[Each claim records its place in its file](../design/an-unchanged-file-is-one-request.md#recording-the-place) now, and a line whose claim is held is never made again.

**Test.** `TestNoRefusedLineMakesAFilesResolveNew` and `TestALineThatIsTakenLateKeepsItsPlace`.

Topic: Importing
