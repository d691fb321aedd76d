# Catching up faster

## The problem

The aims are 40,000 claims a second on one core and 200,000 on eight. At fffca9b a wiped node took about 34,000 and
105,000. The same path heals a split. [indexes.md](indexes.md) has the earlier steps.

A profile of five cores showed them a third idle. Frames went through three stages in a row: reading and signatures, then the
surveys (reads of parents and findings), then the serial step. The last two could not overlap, because surveys held the
read lock and the serial step the write lock.

## What was done

| Step | Commit | One core | Eight cores |
| --- | --- | --- | --- |
| Before | 88987a0 | 30,500, 31,500, 38,100 | 103,000-116,000 |
| Surveys without the lock; cheaper memtables and finding keys | b7ac6ae | 31,900, 35,000, 38,000 | 109,000-152,000 |
| The same work, some commits later | edf6409 | 36,100, 30,500, 37,400 | 103,000-130,000 |
| A pipeline that stays full; no lock in a pull's checks | bcb0b65 | 35,600, 34,900, 39,100 | 170,000-191,000 |
| Before all of it, once more | fffca9b | 32,600-36,700 | 97,000-117,000 |
| **All of it**, with larger checkpoints | 6d133f6 | **40,300-43,300** | **177,000-190,000** |

Each pair of rows is three alternating runs of `bench/catchup --claims 300000` on an otherwise idle machine of 32 vCPUs,
with one or two refills on one core in each, and two or three on eight. One core now just meets its aim, and eight miss
theirs by 5 to 11%. The host's other tenants move a one-core figure by 20%, so smaller gains were
judged by `perf`, against the share of the signatures, whose code did not change.

**Surveys read a snapshot** (51b6a1d). Everything up to the last checkpoint is immutable, so it needs no lock. What a
survey finds there is either true for ever (a parent's row) or can be checked against the few keys written since (a
tally). Parents newer than the snapshot are in memory, where the writer finds them cheaply. With three frames in flight,
a checkpoint often falls between a survey and its use, so a table also keeps the hashes of the epoch before.

**Memtables append** (51b6a1d). The B-tree cost four or five cache misses for each put or get. Now a put appends, a hash
table serves gets, and a radix sort makes the order when a scan or a commit wants it. The price: the first scan after a
write may move the whole sorted list, up to about 3 MB.

**A finding's key is a salted hash of 16 bytes** (51b6a1d). The 8-byte prefix had to be confirmed by reading and decoding
the finding's first claim: 5% of a refill. We had thought that the only other way was the whole id, for which there was no
room. A secret salt makes half of it enough, since nobody can search for a collision. It costs 4 bytes a claim (103
against 99 at 10 million), and removed the probing and a cache.

That first step gave far less than its profile promised. Timing each frame, in place of sampling, showed why:

- **The pipeline ran dry every 22,000 claims**, for a third of the time. A pull compared again only when 16,384 blocks
  were outstanding, and those were all in the socket already, ahead of the answer. The reader then waited for the last
  frame before it dealt with the answer, and checked the next with nothing beside it. Now twice as many are fetched
  ahead, and answers queue with the frames (8924360). That takes about 20 MiB more during a pull.
- **The writer waited for its own lock** for 1.3 to 1.9 µs a claim, beside 4 µs of work. Each piece of a check held the read
  lock only for microseconds, to look for duplicates. But that parked the writer, which then queued for a core behind
  surveys. A pull's blocks were just found missing, so their check no longer looks, and surveys take turns with the
  checks (35944cf). The wait fell to 0.04 µs at most.

Two smaller steps save reads. Each column keeps its last megabyte in memory (bcb0b65), which took the serial step from
11% of the CPU to 9.5%.
Checkpoints reach their full 16 MiB at half a million claims, not four million (44a308e), for about 7% on one core and
20 to 47 MiB in a store of that size.

For heals, a scan no longer opens runs that begin after it ends, and takes its first block from the cache (6222cb1).
Scans of ids had been a fifth of a heal's CPU; afterwards they were 9%, in a smaller heal.

## What did not help

| Tried | Result | Why |
| --- | --- | --- |
| A cache that grows with the index, to 19 MB | Reads through it 14.6% → 15.2%; 35 MiB more | A hit in so much memory misses the processor's caches, and costs nearly what `pread` does. |
| Larger checkpoints whatever the pool holds | 227 MiB in the release of 800,000 orphans | Too near the promised 256. The pool's memory now counts against the checkpoint's. |

## Releasing orphans

We suspected that released claims were verified or indexed twice, because 800,000 relays of one root took 27 s and a chain
4 s. They are not: a release costs 4 µs a claim. Those relays share one clock, so their ids arrive in random order, and
each refresh of the range tree hashes most of its leaves again. That is half of the CPU, more the more often the node's
status is asked for. It takes 12 to 20 s on a busy machine, of the 60 allowed, and was left. Run one after the other,
fffca9b and b70970a took 20.6 and 20.3 s, and peaked at 194 and 205 MiB.

## What is left

On one core, signatures are 47%, reads of the index about 12%, its commits and merges 7%, decoding 6%, TLS 4% and the log 3%. On
eight, the serial step takes 3.3 to 4 µs a claim, so it would stop at about 270,000 a second.

Two things in the benchmark lean either way. Its node has 1,333 agents, whose keys take 0.1 s to load, which is inside the
time and 6% of a refill on eight cores. And its claims were published in batches of 500 from one agent, so the signers'
keys are in the processor's cache more often than they would be in a lab.

Topic: Repair and readiness
