# A leaf with a large store

The aim was a leaf with 4,000 signers and 25 million claims that takes 13,333 claims a second at 0.7 of 1a5a7f9's CPU, with packing on and all background work counted. **It was missed: the leaf costs about 1.1 of that.**

## Measuring it

`bench/store -leaf` fills one store, copies it to four real nodes, and imports the archive's next claims into the second root. Those cite claims of every age. It reports each leaf's whole process.

    go run ./bench/store -dir D -agents 1000 -seed 4301 -millions 25 -trusted -samples 0 -leaf 13333 -phase 9s
    go run ./bench/store -dir D -seed 4301 -millions 25 -samples 0 -large -leaf 13333 -phase 36s -wave 20ms

Three earlier forms of it misled us.

- With three nodes the one leaf also keeps the second copies, which adds 3 to 8 µs. With four, one of the two leaves usually does not.
- The first root packs only what comes from a peer. Imports there went down plain, and each leaf packed them later, outside the timing.
- The archive's bodies were one sentence repeated, which would unpack for next to nothing. They are now `load`'s words.

On 32 EPYC cores without AVX-512, on tmpfs, by turns. Other tenants took the host after the first pair. The stored claims are small, and the timed ones have about 700 bytes.

| µs a claim, the cheaper leaf | 1a5a7f9 | d8a24fc | Seconds that the cores waited for the host |
| --- | --- | --- | --- |
| First pair | 21.8 | 23.9 | 0, 0 |
| Second | 36.4 | 45.7 | 59, 54 |
| Third | 39.7 | 39.3 | 73, 22 |

The leaves had 171 to 299 MiB of private memory before, and 180 to 218 after.

## Where it goes

One run each with `perf`, at 20 million claims and `-wave 55ms`, on four cores of a busy Xeon with AVX-512. The floor is worked out, not measured.

| µs a claim | 1a5a7f9 | d8a24fc without the gap between commits | d8a24fc | Floor |
| --- | --- | --- | --- | --- |
| Signatures | 4.4 | 3.7 | 3.6 | 3.6 |
| Hashing and decoding | 1.3 | 1.2 | 1.2 | 0.9 |
| Unpacking | | 2.0 | 2.1 | 1.0 |
| The mesh and the scheduler | 1.9 | 1.8 | 1.7 | 0.5 |
| The log and its scrubber | 0.8 | 0.6 | 0.5 | 0.4 |
| Lookups | 3.9 | 3.9 | 3.6 | 0.6: about three old pages checksummed, and 25 other cache lines |
| The tally, plan and ledger | 3.7 | 2.8 | 2.5 | 0.5 |
| Commits and the range tree | 1.4 | 1.5 | 1.6 | 0.4 |
| The collector | 0.7 | 0.7 | 0.5 | 0 |
| **Without merges** | **18.2** | **18.3** | **17.3** | **7.9** |
| Merges | 1.3 | 2.7 | 3.5 | 0.4: three entries copied four times |

Half a minute says little about merges, since one large merge may or may not fall in it. In other runs they took 0.6 to 2.0 µs in the old build and 0.9 to 1.6 in the new.
Unpacking takes back most of what the rest has gained. To reach 0.7, the index would have to go from about 9 µs to 4.5, and its profile is flat: no one step of a lookup takes over 0.5 µs.

## What was tried

| Change | By itself | Kept |
| --- | --- | --- |
| **Commits at least 10 s apart**, up to a backlog's 32 MiB | 1.0 µs without merges, of which a third may be the machine | Yes |
| Skip through a block without decoding entries, take a fence at the first guess, and prefetch a parent's oldest root | Lookups took 5.7 µs against 5.9, in a run whose signatures took 4.9 against 4.5. So 0.1 to 0.6 for the three together. | Yes |
| Size two buffers before filling them | They were a fifth of all bytes allocated. Not timed alone. | Yes |
| Huge pages for the whole heap, since prefetches stall on address translation | 24.0 µs against 23.6. Lookups gained 0.4, and the rest lost it. | No |
| Merge small runs of rising keys less often | On paper 0.1 µs | Not built |
| Blocks of 32 entries in old runs | On paper 0.3 µs, for 120 MiB more of fences at 200 million claims | Not built |

**Why a gap, and not the node's memory.** The prototype chose 32 MiB where a node is alone on its host. But a host can be crowded only at a low rate, so the rate already says what is affordable, and no node need know its neighbours.
At the usual rate nothing changes, since 4 MiB then last 15 s. A crash costs about as much as being down for 10 s more. While ingest reads the disk, commits stay at 1.5 MiB.
After 150,000 fast claims on 20 million and a kill, the store opened with an empty page cache in 1.0 s, against 0.9. That is one run on a fast disk, and may not have met the largest commit.

**Our wrong guess** was that this would gain on 1a5a7f9. Its memory and its cheap commits at this rate suggest that its waves of 175 ms were large enough to pass for a backlog, so that it had large commits already. The gap only keeps shorter waves from losing them.

Topic: Measuring speed
