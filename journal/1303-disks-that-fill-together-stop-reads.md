# 1303. Disks that fill together can still stop reads (open)

Found by a model that filled three equal disks of 36 to 64 MiB, with an agent on each node, on a busy machine.

| Claims in a batch | Labs of four in which a node refused reads 8 s later |
| --- | --- |
| 100 | 4 |
| 300 | 0 |
| 1,000 | 4 |

**Cause.** A node stops publishes with about 4 MiB and 1% left, and that room is to take its peers' claims. It does not allow for the index. In the two labs that were examined, the first write to fail on four nodes of six
was that of an index run. With 24,000 claims, one node's index took 4.6 MB and its peers' 30 MB. Nobody has tried a large disk, where 1% is far more.

**What would fix it.** Room that follows what the index needs for its next merges and has yet to delete.

No claim is lost, and `retain --now` frees such a lab.
