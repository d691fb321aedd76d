# 565. `explain` goes over every finding on its subject

Found by a model that read the fixes and tried to break them, at 66d836f. The fix for 351 ranks all of a subject's findings, so that the strongest rival is never left out. Beside a million others, explaining a finding of two claims takes 2.4 s, where it took 0.01. The fix stays, since the quick answer was wrong.

**It is open.** Its case is in `test/open`. No fix has been tried.
