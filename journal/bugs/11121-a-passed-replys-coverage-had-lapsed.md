# 11121. A passed reply's coverage was 6.5 s old

A model testing real processes froze two peers of a rebuilding node. The guest kept its stand-in's answer while it waited 3 s for each to confirm the counts, and never looked at its age.

**Fixed.** An answer whose `synced_at` passes 5 s during that wait is read again. See `TestAnAnswerThatLapsesWhileItIsConfirmedIsReadAgain`.

Topic: Running a lab
