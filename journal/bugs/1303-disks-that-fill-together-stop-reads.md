# 1303. Disks that filled together could still stop reads

Found by a model that filled three equal disks of 36 to 64 MiB, with an agent on each node, on a busy machine. In 8 labs of 12 a node refused reads afterwards.

**Cause.** A node stopped publishes with about 4 MiB and 1% left, to take its peers' claims. Three things outgrew that room.

- The index that was still in memory, up to 32 MiB in a backlog. The first write to fail was mostly that of an index run.
- Merges. One took up to half of what was free, and its inputs can stay, since the runs of one commit share a file.
- Peers' batches. Equal stores had indexes of 28 and 40 MiB, by when each had merged, so one node went on publishing long after another had stopped.

**Fix.** The *headroom* also has the index in memory, a quarter of the store up to 64 MiB, and a twentieth of the index. Neither publishes nor routine merges take it. Expiry's own merges may.

Three equal disks of 36 to 200 MiB, batches of 100 and of 1,000, subjects of 600 characters, eight labs at once on six cores:

| | Labs in which a node refused reads | Claims on 48 MiB | On 200 MiB |
| --- | --- | --- | --- |
| Before | 4 of 8 | 21,000 to 23,000 | 95,000 to 99,000 |
| Now | 0 of 16 | 12,900 to 16,700 | 76,000 |

The least that was left on any disk was 5 MiB. The parts were not measured apart. A first try with a tenth of the index also held in 8 labs, with 73,000 claims on 200 MiB.

**Cost.** A small disk takes a quarter fewer claims, or worse. A large one should take about 3% fewer; none over 200 MiB was tried.
The fractions come from these runs and are no proof: a node that falls further behind than 64 MiB can still fill up.
The index's memory is more than it takes on disk, so a node can refuse a publish and have room again after its next commit: 3 nodes of 72. `retain` then does not imply `--now`, until that room is used.

`TestAStoreThatRefusesPublishesHasRoomForItsIndexAndItsPeersBatches` and `TestMergesLeaveTheRoomThatIsKeptFree` failed before.

Topic: The store
