# 390. A new node in a lab that is all retired is ready and empty

Found by a model that read the fixes and tried to break them, at 66d836f. After the state of 155, a newly enrolled node was ready at "1 of 1" for about 10 s. It gave 404 for a stored claim, and 201 with one copy.

Its own address made the roster non-empty, so the retired nodes left it before the newcomer had caught up. It then had nobody to wait for, and dialled nobody.

The retired now stay on the roster until it holds a node that has joined. That widens the condition of 155, and adds no rule. The newcomer waits for a majority of them as any new node would, and the record that says it has joined takes them off.

Without the fix, `TestANewcomerToALabThatIsAllRetiredCatchesUpFirst` printed "rank 2 should refuse reads ... Ready:true ... Connected:1 ... Roster:1". The case now reads the stored claim, with 100 of 100 held.

**Cost.** Retiring the last nodes that had joined no longer frees a newcomer that is waiting for them. If they are gone for good it needs `--assume-ready`. We thought of keeping only those that were retired before the newcomer was enrolled, but an operator who retires a lab's one
running node a moment after enrolling its successor would then have the same empty answers.

Topic: Running a lab
