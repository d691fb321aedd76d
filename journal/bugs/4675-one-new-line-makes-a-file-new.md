# 4675. One new line makes an unchanged file new

Found by a model that tested from outside. 3555 and 3556 remained after a refused line, or after a new file in the same command.

**Cause.** Any new line made all later ones in its finding new, in any file.

**Fix.** That holds only within one file. It was checked on real processes, and has no Go test.

**Still open** for a line that is refused at each import. To renew lines only after a new retraction mended that, but bred 4730 and 4731, and was undone.
Left to try: publish a new line first, and renew the later ones only if the node took it.
