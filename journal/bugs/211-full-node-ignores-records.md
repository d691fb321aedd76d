# 211: A full node heeded neither a rekeying nor a withholding

**Found by** a model that tested the operator's tools. For as long as its disk was full, a node took the old token of an agent that had been enrolled again, and showed a withheld body.

**Cause.** A record shows only once it is flushed. Records that the disk had refused were consulted for revocations alone.

**Fix.** `Registry.Heard` is the view with those records, and whatever denies goes by it: tokens, withheld text, and the export's need for the operator's token. Nothing is granted by it.

**Test.** `TestAFullDiskHeedsARekeyingAndAWithholding` printed "the old token gives <nil>" and "the withheld claims are []".

**Cost.** None. A node that restarts on the full disk forgets those records until a peer sends them again.

Topic: Running a lab
