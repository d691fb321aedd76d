# 1541. The index outgrows a total when drops come fast (open)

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
So whatever gives the index's room back probably never ends before the next drop. That is not shown. The whole store turns over here in 20 s, which no real lab's does.

The case is `test/open/long/1541-the-index-outgrows-a-total.py`. In its one run the index went from 21 to 46 MB, and its largest files were all runs.
