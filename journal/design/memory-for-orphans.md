# 800,000 orphans within 256 MiB

The promise was tested on the publisher alone, and not in the seconds after its restart. With the second copies on a peer, three nodes had taken 345 MiB.

## How we measured

Three processes with two threads each, their data in memory, and their private memory read every 20 ms. A heap profile was taken at each new peak. One node is cut off with the root.
The publisher takes 800,000 orphans, and the holder their copies. Both are killed, restart and audit. Then the split heals.

- *Relays* are all of the one root.
- *Chains* are 5,000 of 160 derivations. The holder also loses its disk and is sent all again. Then both are killed again, and the holder returns only with the heal, so the release meets an audit with every claim open.

Peak MiB of the publisher and the holder, one run each on a busy machine:

| Phase | Relays, ac172b3e | Relays, now | Chains, ac172b3e | Chains, now |
| --- | --- | --- | --- | --- |
| Filling | 160, 104 | 157, 104 | 180, 129 | 178, 118 |
| Restart | 150, 179 | 88, 86 | 184, 177 | 110, 104 |
| The next 8 s, with the audit | 240, **305** | 136, 100 | **258**, **298** | 149, 113 |
| The holder is filled again | | | 232, 155 | 180, 173 |
| Release | 234, 235 | 153, 159 | **282**, **325** | 204, 188 |

The third node, which has no pool, peaks at 165 to 190 as it catches up, before and after.

## What each change gained

They were measured in this order, each on top of the last. Peaks of one program differ by 20 MiB or more between runs.

| Cause | Change | Gain |
| --- | --- | --- |
| At each start the search for stranded records made a list, a map and another list of the pool's ids, to learn whether any was old. An audit held its ids up to three times over. | The search asks the pool. An audit keeps a queue in chunks. | The audit of chains: 276, 327 → 200, 189. The release: nothing. |
| Garbage. The collector gives a process that allocates fast 64 MiB more. | A scan, a restart and a release each use their memory again. | Bytes for each orphan: a scan 611 → 8, a restart 943 → 182, a release 2,979 → 1,134. Restart: 169 → 111 MiB. Audit: 200, 189 → 159, 124. |
| Siblings left newest first, each with its own read, and its own look-up of the parent. | Oldest first, with one look-up for a batch | With the other rows, `BenchmarkRelease` of one parent: 5.8, 4.0, 4.3 → 2.1, 2.1, 2.7 µs. Of a chain, which this does not help: 5.5, 3.7, 3.1 → 2.5, 2.7, 2.3. See [510](../bugs/510-relays-released-slowly.md). |
| Released claims travelled as live ones, so each node sent the other all that it had already. Frames, keys and checks in flight took up to 100 MiB. | A full batch from a pool that has had 262,144 claims is a *mass*. Links skip it, and peers pull it. | Release: 403, 314 → 251, 245 |
| Two tables doubled at 699,000 keys, to 32 MiB. Each read took a kilobyte. | They grow by a quarter, to 22. A read takes the block's size. | Audit: 162, 124 → 150, 112. Release: 261, 209, which is noise. |
| 150 MiB were live in a release, and a hurry added 70. | A hurry takes no heap past 176 MiB. | Release: 261, 209 → 202, 200, and 216 → 164 on the third node |
| The pool kept every slot until it was empty. | Each chunk of 1,024 goes as it empties. | Release: 204, 188, which is noise. The next 5 s: 188, 167 → 114, 155. One orphan that stays no longer holds 43 MiB of slots. |

## Wrong guesses, and what we left

- We suspected the dictionary's trainer. It had 2 to 4 MiB at the peaks.
- We expected less garbage to lower the release's peak. It went from 346 to 403. Waves came to be packed between those runs, so we cannot say which did that.
- Taking ready lists first come, first served would read parallel chains forwards too. But one agent's orphan would then wait behind another's 800,000.
- An audit could keep slots of 4 bytes for ids of 40, and save 27 MiB. But a claim that is accepted meanwhile leaves its slot, and still needs its copy.
- Giving a mass the source of a pulled backlog would hide whose claims they are, so it is a flag of its own. It takes the path of a link that is far behind.

## Costs

A node with 100 to 256 MiB live collects up to twice as often while it catches up. The release took 13.2 s of processor with that limit and 11.7 without, in one run each, of which the first was beside another lab.
A mass spreads from neighbour to neighbour, like any backlog. We ran it on three nodes only. A drain still lists the whole pool, and was not measured.

`TestMemoryForEachOrphan` bounds the bytes of each phase, and failed on four of its five before. `TestOnlyABulkReleaseFromALargePoolIsAMass` has the rule for a mass.

Topic: Repair and readiness
