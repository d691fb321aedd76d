# Mending the index in place

## The problem

One bad page of the index took the store out of service until all of it had been rebuilt from the log ([bug 1031](../bugs/1031-one-bad-page-rebuilds-the-index.md)).
A rebuild of 6 million claims took 18 s on eight cores, so 200 million would mean 10 to 35 minutes with no reads.

## Options

Only the last was built. The others were weighed on paper.

| Option | Outcome |
| --- | --- |
| Derive the lost page again from the log | It works for ids and tags, and for little else. A page of subjects or findings is a range of keys, whose claims lie all over the log. A row holds offsets into other columns, which depend on every earlier claim. |
| Build a new index beside the old, and serve from the old meanwhile | The writer reads the index too, so a lost page of findings or ids stops ingest, and with it every read that must be current. It also takes the index's room twice, and a core for half an hour. |
| Fetch the page from a peer | An index is in its node's own order, and no count is taken from a peer. |
| **Parity in each file** | It knows nothing of tables or claims, so one rule covers all of them. |

## What was built

Each 2 MiB of a file is followed by 16 KiB of XOR, and a CRC of each 4 KiB sector. That is 0.98% more bytes. Whoever meets a bad checksum reads that stripe, finds the bad sectors by their CRCs,
restores them, writes them back and goes on. The bytes must then pass their own checksum as any others do, so parity can fail but cannot give a wrong answer.

- It restores any 16 KiB of adjacent sectors, and two scattered ones three times in four. Reed-Solomon would restore any four, but only helps where two faults fall in one stripe between two sweeps.
- A sector that gives `EIO`, or a fault through a memory map, counts as a bad one. On a read-only disk it is restored at each read.
- A column's last stripe is still growing. Its parity is in the manifest, and so is committed with it. We first meant to write it after the pages, but each commit would overwrite it, and after a crash `verify` could not tell that from damage.
- The manifest has parity too. While the store is open it is simply written again from memory.
- Parity starts on a sector of its own. Otherwise the last sector of a small file would take both. So a file of under 16 KiB takes about twice its size.

Making a stripe's parity takes 0.33 ms (`BenchmarkParity`, a busy machine), which is under 0.1 µs a claim with all merges. Restoring a sector takes 0.19 ms and a read of 2 MiB.

A file that is missing or cut short, or has more damage than this, still costs a rebuild.

Topic: The store
