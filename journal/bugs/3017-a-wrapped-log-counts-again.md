# 3017. A word-wrapped copy of a log counted again

Found by a model that tested the unchanged program from outside. A log that was wrapped at 78 columns was a second witness.

**Cause.** The heading's last numbers, which are a part of the run, had moved to the next line.

**Fix.** A heading that breaks off takes the lines that complete it, if they have only the sanitizers' words and numbers.

**Test.** `TestAWrappedHeadingHasTheSameRun` breaks three headings at every word.

Topic: Importing
