# K33. 200 million claims were never run

Found by a model that read the journal and the manual at de97a1f. [The largest store](../measurements/the-store-against-its-targets.md) had 160 million, and fell a little short of the lab's rate.

**Still open, and it has no case.** No larger store was tried. `bench/size/run.sh` is the way to show it: its step in 1 GiB prints the claims taken a second, which should be 1,333.
It needs about 75 GB, and its fill of 160 million used up its allowance of time on twelve cores. We had at most 60 GB free and four shared cores, and did not run it.

A small store in less memory was considered, and not run. The shortfall came with an index of 20 GB and about 500 MiB left to cache it. A node's own memory does not shrink in proportion, so a small copy would test another limit.

Topic: The store
