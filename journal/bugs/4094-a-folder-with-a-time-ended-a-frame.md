# 4094. A folder with a time in its name ended a frame

Found by a model that tried to break the fixes of the holes, before any release had them. `run.08:41:11/` took the place of the file, so two witnesses did not meet.

**Cause.** The first fix of 3609 took any `.WORD:DIGITS` for a source and its line.

**Fix.** It must be a source's extension, with no slash after it.

**Test.** `TestWhatOnlyLooksLikeOutputIsKept`.

Topic: Importing
