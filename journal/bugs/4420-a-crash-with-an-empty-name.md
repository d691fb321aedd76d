# 4420. A garbled crash report had an empty name

Found by fuzzing the reader of crash logs. Its subject was the project alone, so all such reports met in one finding.

**Cause.** Nothing was left of its kind or its one frame, and nothing checked that.

**Fix.** It is refused as having no frame.

**Test.** A seed of `FuzzRead`, which failed before.

Topic: Importing
