# 747. Other output took a Rust frame's source, and changed the subject

**Found by** a model that tested the clients. With a thread that printed while the program panicked, 400 logs gave several subjects.

**Cause.** Any line between a frame and its source made the reader forget the frame.

**Fix.** The frame waits for its source. If output has run into the source's own line, and the frame could name the fault, the report is refused.

**Test.** `TestOutputNeverTakesARustFramesSourceInSilence`, which fails without the fix.

**Cost.** Such logs change their subject or are refused. Of 400, 352 now give one subject, and the rest are refused or warned of.

Topic: Importing
