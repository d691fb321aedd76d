# 1820. Fast claims make a disk with room seem full

Found by a model that flooded one node on a disk of 80 MiB with 15,000 claims a second. Publishes got 507 with 46 MiB free, for some seconds, and were then taken again. That happened three times before the disk was really too full.

**Cause.** The index that waits for a commit counts against the room at its size in memory. Commits had just been put off for up to 10 s, so up to 32 MiB waited where 4 had.

Fixed: a commit is put off only if the disk has room for twice that beyond its headroom. See `TestFastClaimsDoNotPassForAFullDisk`, in which the old code called a store of 5 MiB full with 14 MiB free.

Topic: The store
