# 554: Reads of a large store starved its intake

**Found by** a model, in an earlier check. With 25 million claims, 512 MiB and 3,000 IOPS, 200 reads a second cut a node's intake to 182 claims a second, so it fell behind for good.

**Cause.** A subject took 37 disk reads and `explain` 48, and nothing said who came first at the disk.

**Fix.** They now take about 4 and 14, and reads take turns at the disk, which shrink while ingest is late. [cold-reads.md](../design/cold-reads.md) has what each part gained: the turns alone took intake from 851 claims a second to all 1,333, beside 2,000 reads a second.

**Test.** `TestReadsSlowDownWhileIngestIsLate` has the rule. The whole load takes a store of 25 million claims, so it is a benchmark, `bench/store -serve`, whose figures are in [performance.md](../../docs/internals/performance.md#a-full-store).

**Cost.** A new index, which is rebuilt at the upgrade. A read for which the disk has no room gets 429.

Topic: The store
