# 351. `explain` left out the strongest rival

Found by a model that tested the counts. With 1,000 notes on a subject, `rivals` was 100 of the notes, without the verdict of count 4, and `changed` and `similar` were empty.

It took the newest 1,000 findings on the subject and only then sorted them. It also cut the lists at 100, where the manual says 1,000, and looked for changed
verdicts in only 100 rivals.

Now it goes over every one, and keeps only the best so far, up to the limit and 4 MiB. Gathering all and sorting would take memory for each note. Ties go by
`last_at` and then id, so they are the same on every node. The list remembers the best that it has cut; otherwise a small, weak finding could slip in after a large,
stronger one had gone, depending on the order of reading.

`TestTheStrongestRivalIsFoundAmongMany` got `[ 100 0 0 true]` for `[benign 1000 1 1 true]`.

Cost: time in proportion to the findings on the subject. Past the deadline it is a 503.

Topic: The API, clients and the page
