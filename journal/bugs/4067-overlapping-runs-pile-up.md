# 4067. Runs that overlap pile up

Found by a model that tested the fix for [3050](3050-latest-takes-the-run-that-ended-last.md) from outside. A run that was overtaken twice waited to have the folder alone, which never happens while runs overlap.

The run that overtook its second try began after it did, so a plain run now repeats that snapshot and ends. A repair takes a second lock, which holds back only the others' last step. The test is `TestARunThatIsOvertakenEachTimeEndsWithTheNewestSnapshot`.
