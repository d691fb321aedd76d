# 4067. Runs that overlap pile up

Found by a model that tested the fix for [3050](3050-latest-takes-the-run-that-ended-last.md) from outside. A run that was overtaken twice waited to have the folder alone, which never happens while runs overlap.

If the newest snapshot [was begun after it](4150-a-run-repeats-an-older-snapshot.md), a plain run now repeats that and ends. A repair takes a second lock, which holds back only the others' last step. The test is `TestARunThatIsOvertakenEachTimeEndsWithTheNewestSnapshot`.

Topic: Backups and exports
