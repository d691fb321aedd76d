# What the mesh costs with short waves, on 100 and 1,000 nodes

The aims were 0.8 of 1a5a7f9's CPU for a claim on 100 nodes, and 1,000 nodes with 5,000 signers on 32 cores at 1,333 claims a second, or 800 without AVX-512, with none refused and a p99 of 500 ms.

"Quiet" is 32 EPYC vCPUs without AVX-512 that ran nothing else, with the stores on tmpfs and empty at the start. CPU is in µs a claim a node, from the kernel's count for each thread.

## 100 nodes: missed

`echomem load --nodes 100 --burst 1 --reads 0 --duration 10s`, quiet, the builds in turn, on two such machines.

| | CPU | The median node | The first root | Worst p99, ms | Median to a 201, ms | A node's context switches a second |
| --- | --- | --- | --- | --- | --- | --- |
| 1a5a7f9 | 29.7, 26.9; 25.7, 25.2 | 22 to 27 | 139 to 166 | 195 to 201 | 5.2 to 6.0 | 136 |
| Now | 40.7, 38.8; 37.2, 35.4 | 31 to 35 | 270 to 338 | 68 to 71 | 3.4 to 4.0 | 205 |

**A claim costs 1.4 times what it did,** for a third of the delay and 0.58 of the bytes. Unpacking is 2.7 µs on each node, and the two roots' greater work, packing included, adds 2 to the mean.
We put most of the rest down to waves of 59 ms: 34 frames a second wake each node in place of 11, and each batch is a third as large.

A profile of 60 nodes at 1,000 claims a second on a busy Xeon, with short waves, kernel included. A claim cost 40 µs there.

| The mesh's part | µs |
| --- | --- |
| Sockets | 2.3 |
| TLS | 1.2 |
| `spread` | 1.5 |
| All other parts of the state machine, none over 0.5 | 2.3 |
| The driver: locks, timers and buffers | 1.3 |
| Encoding and decoding frames | 0.6 |
| The scheduler and its monitor, for all causes | 2.0 |
| **In all** | **11** |

So a mesh that cost nothing would leave about 0.72 of today's CPU, which is level with 1a5a7f9. The aim cannot be reached here.

| Tried | Gain by itself | |
| --- | --- | --- |
| [Positions in place of keys](../design/positions-in-place-of-keys.md) | About 1%, at most 8 | Dropped |
| The second root follows every other wave | 3.9 and 5.5%, quiet | Dropped. It adds up to 59 ms beneath a slow node, where the aim of 200 ms is barely in reach. |
| Reading and writing sockets without telling Go's runtime, so that its monitor sleeps on | 1.8 and 1.4%, quiet, and 12% fewer switches | Dropped: too little for raw system calls |
| Advancing only three parts after a routine input | None: 0.99 and 1.01 of their neighbours in one lab | Dropped |
| Selecting the median watermark, which an overloaded node sorted after each heartbeat | 58 to 22 µs each time on 1,000 nodes. The sort was 1% of a strained lab of 250. | Kept |
| Not reading the whole roster at each review of the warnings | It was 0.2% of that lab. Not timed since. | Kept |

[One patch](what-the-mesh-costs.patch) has the second, third and fourth, in different files, and applies to 153d7ea7. The fourth is only a bound: it puts off timers that it should not.

## 1,000 nodes: at the edge

Quiet, at a steady 800 claims a second after 12 s of warm-up. We had no quiet machine with AVX-512, so 1,333 was not tried.

| | Stored a second | Refused | CPU | Worst p99, ms |
| --- | --- | --- | --- | --- |
| 12 s | 791 | None | 32.2 | 410 |
| 20 s, on another machine and a later build | 759 | None | 34.2 | 1,524 |

The nodes then take 26 of the 32 cores. In a lab of 160, commits of the index came in spells of about 6 s that added a seventh to the load, which would fill such a machine. We suspect that of the second run, but did not trace it.

Of the 32.2 µs, signatures were 8.0, the store 10.5, unpacking 2.7, the collector 1.8, the scheduler 1.9, sockets and TLS 2.2, and the rest of the protocol 2.9. All that grows with the roster, which we had expected to matter, was 0.7.

Before nodes shared their signature tables and a crowded lab lengthened its grace, 900 a second made this lab collapse: it stored 76. Afterwards, 250 nodes on six busy cores that were offered 1,333 stored 575, stayed ready, and refused the rest.

Topic: Measuring speed
