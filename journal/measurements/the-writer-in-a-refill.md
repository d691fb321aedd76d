# The writer in a refill

A refill on eight cores was [slower than at 1a5a7f9](../design/packing-once.md), and seemed to wait for the tally, above all for closing the catalogue's blocks.
The aims were a refill as fast as 1a5a7f9's on eight cores, and a `verify` no dearer than ingest. **Both are still missed.** The refill went from 0.86 of the old speed to about 0.93.

## What was tried

`catchup -text mix -claims 500000 -cores 8` on tmpfs, on a quiet 32-core EPYC, with the profiler on. It was altered to refill one lab with each build in turn.
There were three labs and two refills in each, alternating with three labs of 1a5a7f9. Each build has the changes above it.

| | Median, s | Range | Kept |
| --- | --- | --- | --- |
| 1a5a7f9 | 1.59 | 1.55 to 1.60 | |
| 2ee35f43 | 1.85 | 1.64 to 2.00 | |
| A body's tag is made by the checkers | 1.71 | 1.50 to 1.86 | Yes |
| The writer prefetches each entry, its reading and its parents' rows | 1.71 | 1.64 to 1.81 | No |
| The catalogue uses s2 in place of zstd | 1.71 | 1.50 to 1.82 | No |
| `pack.CodesOf` makes no map for blocks that are in order | 1.68 | 1.49 to 1.75 | Yes |
| Six batches with the store at once, in place of four | 1.71 | 1.50 to 1.90 | No |
| Plans of 1,000 blocks, in place of 400 | 1.82 | 1.47 to 1.86 | No |

The two that were kept were not timed without those between them.

- **The body's tag.** For each new finding with no verdict, the writer folded the whole body into a growing buffer, and hashed it for one byte. That was 0.15 s of the tally's 1.41 in a profile on a busy Xeon.
  It is now part of the filing, which any core prepares, and is folded on the stack. The refill was faster in each of the six pairs, by 0.09 to 0.16 s, though the builds always ran in the same order.
- **The map.** Its gain is within the noise. `CodesOf` was 0.10 s of that profile's 11.2, on the mesh's loop, and live batches made the map too.
- **Wrong guess: closing blocks.** It was 0.30 s of the tally's 1.41, and zstd 0.20 of that. Yet a cheaper codec gained nothing, so compressing on another goroutine was not built.
- **Wrong guess: misses of the cache** on what the checkers leave for the writer.

## The floor

With all six changes the writer was busy for 0.9 to 1.2 s of a refill's 1.5 to 1.9, and 1a5a7f9's for about 1.1 of 1.6. Both kept about six cores busy.
So the writer alone no longer sets the pace. What it waits for in the rest of the time was not traced.

In the Xeon's profile, signatures were 20% of all CPU, the tally 13%, unpacking 11%, commits 9%, decoding 8%, the writer's two goroutines spinning for each other 8%, and reading ahead 7%.
The two changes touch about 2%. So they cannot bring one core, a restore or a live lab to their aims, and those were not timed again.

## Verify

A mapped snapshot still made a system call to start each scan, and `verify` scans each run of two tables for every finding. Scans now start in the map.
On the busy Xeon, with 509,000 claims of the mix and in alternate runs, CPU a claim went from 42.3, 40.3 and 38.8 µs to 37.6, 36.9 and 37.5. The refill of that store took 22.

Of what is left, checking cards is 27%, loading claims 17%, reading rows 16% and signatures 10%. Checksums, counted in the first three, are 15%.
Ingest finds most rows and steps in memory, whereas `verify` checks a page and unpacks a row for each. To match ingest it would have to read each table once, in the table's order, and not look things up claim by claim.

Topic: Measuring speed
