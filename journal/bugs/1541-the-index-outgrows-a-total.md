# 1541. The index outgrows a total when drops come fast

A model that tested the product ran this on four cores of a busy machine, once:

    go run ./bench/expiry -nodes 3 -claims 25000 -total 50000 -reach -times 52 -episode 0 -rate 4000 -batch 20 -retractions 0.002 -runs 0.5

| Taken in | Held | Log, MB | Index, MB | Memory, MiB |
| --- | --- | --- | --- | --- |
| 204,447 | 62,600 | 39 | 25 | 113 |
| 496,297 | 60,598 | 42 | 63 | 115 |
| 775,590 | 84,986 | 66 | 99 | 171 |
| 1,040,527 | 90,721 | 68 | 132 | 158 |

That is about 125 bytes for each claim ever taken in, so the index gave back next to nothing. At rest the disk was 3.3 times a refilled node's.

At `-rate 2500`, on a slightly earlier commit, the index stayed at 14 to 24 MB for 600,000 claims. It grew to 64 once other work took the cores, and at rest the disk was 0.88 times a refilled node's.
The whole store turns over here in 20 s, which no real lab's does.

Its case ran that command with `-times 22`, and wanted the index to end within 1.5 times its size at 200,000 claims. In its one run the index went from 21 to 46 MB, and its largest files were all runs.

## The cause, and a partial fix

A reclaim rests four fifths of the time, and a drop stops it. The next began again with the log, to which that drop had given new work.
In a traced run, 45 of 52 reclaims were stopped, 40 of them before they had come to the index.

Now a reclaim that follows a stopped one does not rest, and every other one starts with the index, unless the disk is short of room.
`TestTheIndexLevelsOffThoughEveryReclaimIsStoppedInTheLog` tests that order. The old code kept 4,500 rows there for 500 claims.

These are runs of the case's load on five shared cores. The machine's load average varied from 80 to 220, so they compare only roughly.

| Code | Reclaims that came to the index | Index at about 345,000 taken in, MB | Log then, MB | Index from 200,000 on: first, most, last |
| --- | --- | --- | --- | --- |
| Old, which ended at 340,000 | 12 of 52 | 47 | 84 | 36, 47, 47 |
| New, to 440,000 | 25 of 46 | 37 | 94 | 21, 41, 21 |
| New, to 437,000 | 33 of 59 | 31 | 87 | 20, 35, 33 |

The two changes were not measured apart, nor was what they cost in latency.

It stayed open: the second run misses the case's bound, most reclaims are still stopped, and the log did not level off in any run.
The case may now pass by chance. A sure bound would have a drop wait for a reclaim that has been stopped several times. That was not tried, and could hold up a cut for long in a large store.

## That change was taken out

4c6e61b made a store call its own index corrupt: "column places has dropped offset 0", once in CI. With the index forced to go first, `TestTheSurvivorsTreeFollowsWhatComesAndWhatIsSpared` gave that 15 times in two runs.
By our reading the log's turn also settles the drop, which needs the dropped claims' places, and the index had already let those go. A next try must settle first. The cause above stands.

## The fix

The order was never the cause. Nothing made a drop wait for the work that earlier drops had left, so any order only moved the backlog from the index to the log.

The compactor now counts *arrears*: claims that were dropped while room was still owed for earlier ones. Once they pass a quarter of the claims held, `PrepareDrop` lets a reclaim finish first, with no rests.
The log still goes before the index, so the drop is settled as before. A first cut, however large, has no arrears. A large store waits only if its reclaim has failed to end through a quarter of a whole turnover.
A reclaim that fails, as on a full disk, holds up no drop.

| The case's load, on four cores of a machine with a load average of 70 to 800 | Index from 200,000 claims on, MB |
| --- | --- |
| Before (above) | 21, rising to 46 |
| After | 29, 23, 18, 21, 28, 23, 18, 24, 19, 18, 22, 19 |

`TestTheIndexLevelsOffThoughEveryReclaimIsStoppedInTheLog` takes the case's place. For 500 claims the old code kept 4,500 rows, and this keeps at most 1,500.

Topic: Expiry
