# A cut of 160 million claims

The aim: one node holds 200 million claims in 1 GiB with 3,000 IOPS, takes 1,333 a second through a cut with a p99 delay under 250 ms beside skewed reads, and serves again within 10 s of a kill.

**It was missed. No cut was seen to end, and while one ran the delay was 2 to 7 s.**

    store -dir D -seed 67 -reach 70 -cores 8 -samples 0 -millions 3,10,50,100,130,150,160
    store -dir D -seed 67 -reach 70 -samples 0 -millions 160 -memory 1024 -serve 50,50,50 -retain 155 -kills 2

That is `bench/store`, which `bench/size/run.sh` now runs in this way. The machine had 32 cores and a load of 70 to 290 throughout. The node had two cores with a high share, and its limits were those of cgroups.
The builds had the index of c19e5e64, so none of the later tables, and [remembered counts](../design/remembering-counts.md).

## The fill

The disk had room for 45 GB. A claim took 127 bytes of index and 129 of log, so we stopped at 160 million, or 41 GB. That took 38 minutes, with every signature checked, and at most 520 MiB.
The claims are those of [the archive](../design/full-store.md), and cite none that is over 70 million claims old. It has hot subjects, but no finding as hot as a crash that a fuzzer keeps finding.

## Under the limits

Each phase lasts 30 s, with 50 reads a second. A delay is that of a wave of claims, from when it was due. The policies would have made about 5 million claims old.

| | Phases | Claims a second | Delay at p99, s | A claim's read at p99, ms | A subject's | Disk reads a second | Private MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No policy, just after a cold start | 1 | 1,255 | 3.2 | 108 | 2,049 | 2,996 | 570 |
| No policy, then | 2 | 1,332, 1,333 | 0.73, 0.33 | 96, 88 | 933, 544 | 2,788, 2,901 | 556, 591 |
| Marking, for 9 minutes | 17 | 1,168-1,299 | 2.0-4.6 | 106-162 | 1,300-2,103 | 2,984-3,064 | 646-697 |
| With the sweep's reads of 16,384 rows, for 4 minutes | 6 | 1,089-1,242 | 2.7-6.6 | 112-143 | 1,608-2,067 | 2,988-3,114 | 627-688 |
| The same again, for 5 minutes | 7 | 1,208-1,300 | 2.1-3.9 | 109-131 | 1,194-2,077 | 2,994-3,070 | 618-682 |

Up to 12% of a phase's explanations were refused. The last two rows leave out their first phase, after a cold start, whose p99 was 7.3 and 6.6 s.

We stopped the first run to try the larger reads. The second ended when other work filled the disk, and the third when the machine was needed. So none came to its kills, or to the check of its answers.
The same command ran to its end on 500,000 claims: the drop came within 77 s, p99 stayed under 30 ms, and all 12,093 answers equalled a plain walk.

From a clean stop and an empty page cache, the node was ready in 6.2, 6.6 and 6.6 s, after 13,000 disk reads. After a kill it was timed once, with no limits: it opened in 4.8 s.

## What it shows

- **The disk is full before the cut begins.** The node's own memory leaves about 400 MiB of page cache for 20 GB of index, and live claims with their reads then take 93 to 97% of the IOPS.
- **Marking does not give way for the disk.** Its gate rests only for time spent waiting for a core. So it takes its share of the IOPS, and the waves queue.
- The larger reads should cut the sweep's waits about eightfold, by counting. The delays do not show it, and the node does not say how far a marking has got, so their gain is not measured.
- Memory held, as far as the marking got.

Next: have the gate count waits for the disk while live claims wait too, and shrink the filters and fences that are never evicted. The first alone would leave a cut about 150 reads a second.

Topic: Expiry
