# A backup only adds files

## The problem

An export is the whole lab each time: 1,379 bytes a claim on `load --text mix`, or 276 GB at 200 million. It also replaces the last one, and under a policy [no rule can tell](replacing-an-export.md) whether that destroys anything, so the files piled up.

## The design

A snapshot mirrors the top of the node's range tree. Each part has the digest of a set of claims that it holds all of. A digest follows from the set alone, so any node's will do, and a run goes down only where they differ.
At 4,096 claims or fewer it lists keys, and fetches the missing claims as they are stored. The node lists only what it had accepted as the run began, so a snapshot has every parent, and every retraction of its moment.

These options were weighed by arithmetic, and not built:

| Question | Rejected | Why |
| --- | --- | --- |
| What is new? | A position in the log | It belongs to one node. |
| | Slices of ten minutes, as first planned | A year is 52,000 digests for each run, and a busy slice has 800,000 claims. |
| | A peer's reconciliation | The backup would need whole ids, and a tree of exactly its own set. Under a policy that never equals the node's. |
| What is a snapshot? | One list of packs | About 1 MB for each run at 200 million. In a tree, parts under 2 KiB lie in their parent, or a run would flush a dozen files. |
| How long is a key? | 8 bytes of hash | An agent could make two claims collide, and keep one out of every backup. 16 cost 6% of the folder. |
| Which snapshots are restored? | The newest | A lab that is emptied, and then passed by its horizon, looks like one whose claims expired. So it is their union, and the policy judges. That can need more room than the lab had, hence `--latest`. |
| | Every pack, whoever names it | A killed run's packs have claims without their retractions. This is only the fallback, when a snapshot and its copy are both lost. |
| When is expired text freed? | Once a whole pack has expired | One survivor would keep it. A bitmap marks the expired, and at half the survivors are fetched again. |
| How does a retraction outlast its pack? | Hold back what it withdrew | The tool would restate the rules of counting. It is stored twice instead, with about 16 ancestors, and restored first. One that is still missing is named. |
| How does a restore resume? | By digests | They match neither a union nor a lab with a policy. It asks by key, at 18 to 20 bytes a claim. |
| How does the node get a dictionary? | A call that saves it | It may be swept before use, and may pass a proxy's limit. It goes in each request that is worth it. Smaller ones go plain. |

## Figures

One node with 1,500,600 claims of `load --preload --text mix`, which are nearly all observations. Node and command shared eight cores with other work, so times are rough. Only the restore of the folder was repeated.

| | Export | Folder |
| --- | --- | --- |
| Bytes a claim | 1,379 | 322 |
| First run | 15.3 s | 9.3 s |
| A run with nothing new | As the first | 0.02 s, 2.6 KiB |
| A run with one new claim and one backdated | As the first | 0.11 s, 3.2 KiB |
| Restore | 26.2 s | 9.6, 10.8 and 11.5 s; 15.9 s on a busier machine |
| CPU of that, node and command | 45 s and 13.6 s | 39 to 46 s, and 2.7 s |
| The log just after | 1.3 GiB, still to be packed | 438 MiB, as at the source |

**A restore takes 130,000 to 156,000 claims a second, and misses its target of 300,000.** The node spends 26 to 31 µs on a claim: 35% checking, half of that signatures, 26% unpacking, and most of the rest on the index.
So eight full cores would give about 280,000, and it used only about four and a half. We did not find out how much of that is other work on the machine, and how much the one writer or the flush that ends each request.
Two fifths of the unpacking is the library's short copies, which probably miss the cache in a dictionary of 2 MiB.

## What went wrong

- The first run took 19 s on under one core. The tree's top is a chain of only children, and each held a worker's place while it waited. Giving that up, with eight places for seven, gave 9.3 s.
- `--repair` first judged each section by its checksum. It kept the sound half of a damaged pack, so `--check` would have failed for good. It now judges whole files.

## Limits

- Nothing was run above 1.5 million claims, nor was a restore into several nodes timed.
- When any record is new, all of them cross the wire. Only the new ones are written.
- After a drop, a run lists the survivors of each slice that lost claims. Parts are not joined again as they thin.
- A killed run fetches again. Packs that come out the same are not written twice.

Two more were fixed later: [a loss that the horizon had passed](lost-or-expired.md), and [a caller's dictionary](../bugs/K74-the-lab-packs-with-a-callers-dictionary.md).

Topic: Running a lab
