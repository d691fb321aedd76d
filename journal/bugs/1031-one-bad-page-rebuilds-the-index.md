# 1031. One bad page rebuilds the whole index

Found by a model. 4 KiB of zeros in a file of the log or of the index took the store out of service until its index had been rebuilt: 8 s at 1.5 million claims, and by estimate 10 to 35 minutes at 200 million.

**Cause.** A rebuild was the only answer to a bad checksum.

**Fixed for the index,** which [mends itself from parity](../design/mending-the-index.md). `TestABadPageInEveryFileOfTheIndexCostsNoRebuild` fails on the old code.

**Fixed for the log,** which is [mended from peers](../design/mending-the-log.md): `TestABadPageOfTheLogIsMendedWhileTheNodeServes`.

Topic: The store
