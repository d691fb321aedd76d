# An honest headline

We had quoted a claim at 0.8 of JetStream's CPU. That was on empty stores, the clock stopped with the traffic, and only echomem had the vector verifier. Packing and shorter waves came later.
**The lead is gone: a claim costs 1.01 to 1.13 times JetStream's CPU, and 1.45 to 1.52 times if both have the same verifier.** The aims, 0.8 of 1a5a7f9 and half of JetStream, are missed.

## What `bench/peers` does now

- `--preload` fills each store. echomem's is published, left to rest and restarted. Without the restart there is no scrub to measure: it ends at once on an empty store, and then sleeps for an hour.
  The others copy one filled Pebble store, and the broker is sent the same records.
- "In all" is CPU from before the warm-up until the stores are closed. echomem rests for 4 s or more, until a node takes under 2% of a core, and is then stopped, which commits its index. Pebble flushes its memtable.
- JetStream compresses its stream with S2. Disk is the blocks that files take at the end.

We chose this over a longer window, which would leave the same work outside it and only dilute it. Copying one huge store to every node would allow larger stores, and was not tried.

## The runs

100 nodes took 1,333 claims a second with bursts for 20 s, with `--text mix` and seeds 1 to 3, on tmpfs and 32 EPYC vCPUs without AVX-512. A table's systems ran in turn, and no run is left out. CPU is µs a claim a node.

| On 300,000 claims | CPU during the traffic | In all | Worst node's p99, ms | Disk, bytes a claim |
| --- | --- | --- | --- | --- |
| echomem, 40d9b9e6 | 43.0, 42.4, 41.5 | 47.9, 47.1, 47.7 | 99, 110, 98 | 465, 460, 456 |
| JetStream, fetching every 150 ms | 38.9, 40.4, 36.9 | 46.7, 46.6, 42.3 | 2,523, 2,064, 2,753 | 479, 480, 477 |
| The same with our verifier | 26.6, 25.7, 26.2 | 33.1, 31.0, 31.8 | 2,589, 1,507, 2,621 | The same |

JetStream's bytes are the broker's. Each node's Pebble tables take 663 to 666 more.

| On another such machine | CPU during the traffic | In all | Worst node's p99, ms | Disk | Median to a 201, ms | p99 to a 201 |
| --- | --- | --- | --- | --- | --- | --- |
| 193c6eae, on 200,000 claims | 41.9, 39.3, 37.9 | 47.1, 43.9, 42.6 | 117, 90, 98 | 477, 469, 468 | 4.8, 3.9, 4.4 | 38, 31, 35 |
| 1a5a7f9, on 200,000 | 30.1, 27.8, 28.0 | 36.2, 32.8, 33.5 | 186, 188, 184 | 1,156, 1,156, 1,155 | 6.1, 5.6, 6.1 | 25, 25, 25 |
| f35ad99, on empty stores | 98.5, 98.3, 81.4 | 102.1, 102.0, 86.4 | 3,736, 1,049, 1,737 | 1,086, 1,111, 1,087 | 17.2, 3.9, 7.5 | 623, 348, 336 |

That is 1.27 to 1.34 times 1a5a7f9's CPU, and 0.43 to 0.49 of the baseline's. The baseline gave a 201 to 95.5, 100 and 98.3% of publishes, and the others to all.
This machine's processors waited 60, 47 and 15 s for the host's, against 3 to 6 on the first.

## The processor

100 nodes were not run with AVX-512. On four cores of a very busy Xeon that has it, a signature in a batch of 200 took 3.4 to 3.9 µs, against 6.3 to 7.4 with AVX2 and 20 to 22 with the library.
There 16 nodes with empty stores took a steady 1,333 claims a second for 8 s. A small lab shares each publish among fewer nodes, which goes against echomem.

| CPU in all | echomem | JetStream with our verifier | Ratio | With the library | Ratio |
| --- | --- | --- | --- | --- | --- |
| AVX-512 | 91.9, 90.7, 91.2 | 31.9, 32.0, 31.4 | 2.8 to 2.9 | 47.4, 45.6, 46.4 | 1.9 to 2.0 |
| `GODEBUG=cpu.avx512ifma=off` | 92.1, 83.3, 98.6 | 36.5, 35.7, 37.5 | 2.3 to 2.6 | | |

AVX-512 saved JetStream 4 to 6 µs. echomem's saving is lost in the noise. Taking 4 µs from each user of the verifier gives an estimate for 100 nodes: about level with JetStream, and 1.6 times with the verifier lent.
[Earlier builds](third-round-figures.md) moved as little: 0.70 to 0.78 of JetStream on a Zen 5, and 0.79 to 0.83 on a Zen 3. With the verifier lent, single runs were already about level.

## A wrong guess, and what is left out

We expected work that is put off to count against echomem alone. The wider window adds 5 to 6 µs to it, and 5 to 8 to JetStream. Both include the warm-up, a few idle seconds and an early flush, so a long run should lie between the two columns.

The stores are only minutes of this load: the time for a round set their size, not memory. The timed claims cite none of the preloaded ones, and no deep merge is likely in 20 s.
[A single leaf](a-leaf-with-a-large-store.md) has been measured on 25 million claims.

Topic: Measuring speed
