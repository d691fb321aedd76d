# 1650. In a heal, a watermark passes a receipt whose claim is not held

Found by the simulation, once a change to pulls had moved the schedule of `TestRandomFaultsWhileDictionariesChange`. A node said that it covered another as of 1.9 s ago,
and lacked a claim which that one had acknowledged 2.6 s ago. It needs clocks that run at different rates, as while one is slewed.

**Cause.** A receipt stops holding back a watermark once the watermark is later than it. The two were compared as moments on the node's own clock. But each is an age that
other clocks have counted in part. The receipt had waited on a fast clock, so an earlier watermark seemed the later.

Fixed: the whole of the receipt's age is now taken at nine elevenths, and not only the part before it came. See `TestAnEarlierWatermarkNeverPassesAReceiptHoweverClocksRun`.
The schedule that had failed passed with that change alone.

Topic: The mesh
