# What packing costs

> Superseded by [Packing once, in fact](../design/packing-once.md).

[Packing](../design/packed-claims.md) was to add at most 3 µs of CPU for each claim on each node. **That aim is missed.** A new lab of 100 nodes spends about 15 µs more than it did, and answers later.

## Side by side

`echomem load --nodes 100 --duration 30s` on a quiet AMD EPYC of 32 cores, three runs each, alternately. The two builds differ in more than packing.

| | 1a5a7f9 | afa0ff5b |
| --- | --- | --- |
| CPU a claim a node, µs | 35.9, 28.3, 27.1 | 46.4, 41.7, 43.1 |
| Worst node's p99 to counted, ms | 186, 184, 184 | 266, 219, 197 |
| p99 to a 201, ms | 46, 23, 23 | 109, 77, 62 |
| Memory, MiB | 42 | 54 |
| Bytes received for a block's byte | 1.155 | 0.67 |

[Heals on 200 nodes](../design/where-a-heals-time-goes.md) took 16 to 23 s just before packing, and 24 to 38 with it. In a fill and a heal of 24 nodes, `pack.Decode` was 22% of the CPU and `packLog` 12%.

## Where it goes

Two runs of `load --profile` at 868fe716, with all the nodes' profiles added up. They had four cores of a very busy machine, and both labs fell seconds behind.
So they show what is large and what is small in a starved lab. They do not divide up the quiet machine's 15 µs.

| Share of all CPU, % | 20 nodes, 25 s | 12 nodes, 20 s |
| --- | --- | --- |
| **Packing the log in the background** (`packLog`) | **29.1** | **13.6** |
| Of that: encoding what came plain | 21.8 | 9.6 |
| Of that: reading the new file back | 2.6 | 1.4 |
| Of that: trying and making dictionaries | 0.6 | 1.2 |
| **Unpacking what links bring** (`Blocks.Open`) | **6.2** | **6.9** |
| Unpacking for anything else | 0.4 | 0.6 |
| Packing at publishers and the first root | 1.8 | 3.3 |
| Indexing dictionaries for encoders, partly counted above | 1.5 | 1.7 |
| The index's commits, with their compression | 1.9 | 1.5 |
| The manifest's notes | 0.7 | 0.6 |

The two labs received 1.13 and 0.97 bytes for a block's byte, where a packed wire gives about 0.5. So many claims came plain, or twice.
In three more runs of 12 nodes, background packing was 5.6, 19.0 and 8.2% and unpacking 10.3, 8.9 and 8.6%. These two are the large parts, and the first varies widely.

- **A claim that comes plain is packed by every node.** That is most of the background's work, and falls on nodes that are already short of time.
  A new lab's claims go plain until its first dictionary has gone round, which weighs on any run of 30 s.
- **Unpacking is copying, not setting up.** Over four fifths of `pack.Decode` is inside the library's decoding of the block. Over two fifths is `memmove` there, probably misses of the cache in the dictionary.
- **Wrong guesses:** that each node's making dictionaries, claims unpacked twice, the decoder's set-up, the encoders' indexes, the manifest or the index's compression was a large part. Each is under 2%.

One more cause was found by reading, and is not measured. Background packing is held to a fifth of a core unless the process has four processors or more. But a quiet node is given all its
processors before it tries a dictionary, and keeps them while it uses half a core. So packing can lift its own limit. Every node ends a file at about the same moment, and 100 of them share 32 cores, which may explain the later 201s.

## One change tried, which gained nothing

The first root stops packing when it is starved or the lab is strained, which seemed to be why claims came plain. So it was made to go on. Three runs each of 12 nodes, alternately, on the same busy machine:

| | As it is | The root goes on |
| --- | --- | --- |
| Bytes received for a block's byte | 0.75, 0.85, 0.98 | 0.90, 0.87, 0.94 |
| CPU a claim a node, µs | 91, 92, 105 | 95, 96, 102 |
| Background packing, % | 5.6, 19.0, 8.2 | 6.7, 15.4, 9.9 |

It was not kept. The plain claims probably come by [the other ways](../design/packed-wire.md#what-still-goes-plain), such as the second root and the pools.

## What is left

All of the cost. In order of likely gain:

1. Count the claims that come plain by each way, on a quiet machine, and pack those of the largest.
2. Put off background packing while the lab is strained, as during a backlog. Keep it to a fifth of a core until it has fallen behind, and have nodes start at different moments.
3. Measure a lab that already has a dictionary (`--preload`), for minutes, to part the cost of a new lab from the lasting one.
4. Unpacking alone took [3.6 µs on a quiet core](../design/packed-claims.md), so the aim needs a faster decoder too. The library does not use its assembly with a dictionary.

The 12 MiB of memory were not profiled.

## Refills

`catchup -text mix -cores 1,8 -seed 4411`, a million claims on tmpfs, in three alternating runs on a quiet 32-core EPYC. Both aims, 1.3 times as fast on one core and no slower on eight, are missed widely. This has not been profiled.

| Thousands of claims a second | 1a5a7f9 | 359a178 |
| --- | --- | --- |
| One core | 76, 76, 67 | 59, 64, 61 |
| Eight | 381, 360, 376 | 208, 207, 200 |
| Bytes received a claim | 978 | 346 |

Topic: Measuring speed
