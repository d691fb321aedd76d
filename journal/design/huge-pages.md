# Huge pages

## The problem

On 100 nodes a claim cost 1.3 times 1a5a7f9's CPU, and [the profile was flat](../measurements/the-limits-of-the-live-path.md): no function took over 4.2%.
But the same work cost far more there than on a busy node. A publish took 540 µs, against about 100 in a flood. The verifier's prefetch instructions, which should be free, took 0.56 µs a claim.

A node sleeps between waves while others use its core, and so wakes with none of its addresses in the TLB. In a virtual machine, each miss walks two sets of page tables. That is a tax on every function, so no profile names it.

## Options

Whole runs differ by more than any of these gains. So the builds took turns by node in one lab of 26, at 900 claims a second on three cores of a busy Xeon. A figure is the mean of a build's cheaper half of nodes, which leaves out the roots.
With 6 to 13 nodes for each build, it is good to about 3%.

| Change, by itself | Against its control | |
| --- | --- | --- |
| The program's code and constants on huge pages | 0.92, 0.89 | Kept. The page cache holds them once for a host. |
| The heap | 0.91, 0.91 | Kept |
| Both | 0.88 | The gains do not add up, or these two labs' controls were dear. |
| The signature tables, beside both | 0.99 | Kept. That is within the noise, but the prefetches fell from 0.56 µs to under 0.2. |
| **All three, as built** | **0.90** | |
| The same on ten busy nodes, at 3,500 claims a second in batches | 0.96, 0.97 | A third lab was overloaded, and gave 1.06 on four nodes a side. |
| Profile-guided optimisation | 1.01 | Dropped, as [before](../measurements/cpu-per-claim.md) |
| `GOGC=300`, as a bound on what less garbage could gain | 0.97, for twice the memory | Dropped |

Whole labs of 100 on an EPYC gave 46.0, 61.6 and 40.5 µs without, and 54.6, 37.3 and 43.0 with, in turn. That host was too unsteady to show a tenth.
Its nodes also got no huge pages for the program, probably because of the file system that held it. They do on ext4 and tmpfs.
[The last runs against 1a5a7f9](../measurements/the-limits-of-the-live-path.md) had them, and show no gain either. So the tenth is known only for the Xeon.

Two earlier trials found no gain from huge pages for the heap. One was of a busy leaf, which agrees with the row for busy nodes. The other was when signatures were 45% of a node and waves three times as long. Neither tried the code.

## How to ask

| Way | Outcome |
| --- | --- |
| Tell operators to set `transparent_hugepage=always` | The default must be right. |
| `MADV_HUGEPAGE` on the heap | Not built. The kernel would fill again what Go gives back, and a flooded node is already near its 256 MiB. |
| Copy the code to anonymous huge pages | Not built. It works on any file system, but costs each node 12 MiB and ends their sharing of the processor's caches. |
| **`MADV_COLLAPSE` where memory is in use anyway** | Chosen. One rule covers all three. |

A pass takes each 2 MiB of a private mapping of which three quarters are in memory, and fills at most 2 MiB of holes in a mapping. The mean node of 100 had 56 to 57 MiB, against 53 to 57.
Passes go by the CPU that the node has used: after 0.1 s, and then at gaps that grow to 5 s. So an idle node makes hardly any. A pass has a goroutine of its own, since the kernel may first have to compact memory.

Nothing happens before Linux 6.1, or where huge pages are set to `never`. Any failure costs only speed. The systemd unit now allows `mincore`.
Bare metal was not tried. Its walks are shorter, so expect less.

Topic: Measuring speed
