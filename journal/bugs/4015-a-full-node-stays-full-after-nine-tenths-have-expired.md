# 4015. A full node stays full after nine tenths have expired

Found by a model that tested from outside. A node whose disk its peers' claims have filled stays unwritable, and out of the lab, after nine tenths of
its claims have expired.

**Steps:** four of five nodes have 10 MiB free. Under --at-least 25s, publish on the fifth until they cannot write. Wait for that to expire. With
CONTROL the publishing stops early.

**Right:** every node is ready again.

**Promise:** a drop "works even on a full disk" (docs/expiry.md). K28 is alike, but there only 507s remain.

**Cause.** It showed in two runs of six, on three nodes, whose folders were kept. An index shrinks by copying what stays, and only after a commit. That commit wrote 4.7 MB, nearly all dead, into the room that the reserve had left.
Its tables share one file, which goes only when all have been copied, and under 0.4 MB was free. The first run that did not fit also stopped the rest. After a restart, a merge that had no room could hide its runs from the sieve, which was not tried again.

**Fix.** The sieve goes on after a run or a table that does not fit, and on a tight disk it waits for merges. That freed two of the three folders.
If ten tries in a row still find no room, and a new index would make enough, a store of at most 400,000 claims is reopened and rebuilds it. That freed the third. The rebuild ends cursors as any other does.

**What failed.** A merge asks for twice its size. Letting the sieve ask for only once did not free the third folder, and took its disk down to 24 KB.

**What is left.** A larger store is not rebuilt. Its drops free far more of the log than one commit takes, and none has been seen stuck.

**Tests.** `TestASieveGoesOnAfterARunThatFindsNoRoom` and `TestAnIndexWithNoRoomToShrinkIsRebuiltIfThatHelps`. The wait for merges was tried only on the kept folder.

Topic: Expiry
