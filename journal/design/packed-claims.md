# Packed claims: the codec and the log

> How a dictionary's text is chosen has since changed: see [Dictionaries of repeats](dictionaries-of-repeats.md). So has [the decoder](a-decoder-for-one-claim.md).

## The problem

A claim took 730 to 950 bytes of log, and at 200 million claims a node's disk cost far more than its CPU. The `compress` setting left 0.57 of that,
cost every node 7 µs a claim and 80 µs a read, and was off. The aim was 335 bytes on `load` and 280 on a mix of crash logs, scanner messages and prose,
with 3 µs more on a node that only unpacks, and reads within a quarter of what they were.

## The codec

The plan was zstd on frames of many claims, with a dictionary that the lab shares. That was built first.

Each figure is bytes a claim, with signature and framing, for the last 15,000 of 80,000 claims of `load`'s traffic from 4,000 agents. The dictionary comes from the first 8 MiB.
*Words* is `load`'s own text, 728 bytes plain. *Mix* is `--text mix`, 944. *Other* was written apart from that: real changelogs and source comments, real scanners' messages
and made-up crash logs, 835. Times are single runs on *other*, on a busy machine, and are good to about a fifth.

| Codec | Words | Mix | Other | Pack, µs | Unpack, µs | Read one, µs |
| --- | --- | --- | --- | --- | --- | --- |
| zstd on 16 KiB, no dictionary | 421 | 434 | 462 | 13 | 3.1 | 62 |
| The same with 1 MiB of dictionary ([patch](packed-claims-whole-frames.patch)) | 338 | 338 | 330 | 22 | 4.0 | 81 |
| The same at level "better" | 312 | 313 | 301 | 42 | 3.9 | 79 |
| The library's encoder on each claim: fastest, 64 KiB | | | 461* | 31 | 6.5 | 7 |
| The same: "better", 1 MiB | | | 380* | 166 | 6.9 | 7 |
| A format of our own, each claim by itself ([patch](packed-claims-own-coder.patch)) | 302 | 301 | 291 | 24 | 3.2 | 3 |
| **Each claim one zstd block, written here and read by the library** | **310** | **310** | **300** | **27** | **3.9** | **4** |

A star includes about 55 bytes of headers that a frame would have shared. Both patches apply to 10795ae.

Whole frames failed in three ways. Any read unpacks 20 claims. The library's encoder copies the dictionary and its tables for each call, about 200 µs, so a
small frame is unaffordable. And a frame that holds claims which the node has already must be packed again, or stored with them.

Coding each claim by itself cures all three, and I had wrongly expected it to cost much. With a large dictionary, a claim's neighbours have little to add:
frames of 64 KiB gain only 7 to 9 bytes on frames of 16, and most of that is tables and headers. A packed claim then moves between frames by a copy. So the
node where it is published can pack it, and each log keeps exactly the claims that it accepts. No mark of "which of these count" is needed.

The format of our own is 3% smaller and a fifth faster to read. It has Huffman tables by the last letter, and a short code for a template that goes on after a gap.
It was not chosen: years of stores would rest on a private format, and bytes from peers would meet a private decoder. So what is stored is standard zstd, and
the library does all the decoding. Only what the library lacks is written here: an encoder that shares one index of the dictionary, and does not copy it. It is fuzzed against the library's decoder.

What each choice gains by itself, in bytes on *mix* unless it says otherwise:

| Choice | Gain | |
| --- | --- | --- |
| Times and hashes kept out of zstd's way, and times as differences | 17 | Taken |
| A dictionary of 1 MiB, not 256 KiB | 21 | Taken |
| Of 2 MiB from a sample of 16, not 1 from 8 | 12 | Taken once the log has 50 to 100 MB of claims, so that small nodes stay small |
| Its pieces chosen as FastCover does, not the newest claims as they are | 8 | Taken. With the library's encoder it had gained 3. |
| Trying two places and a later start for each copy | 14 | Taken, as `Thorough` |
| Four places; a later start for copies of up to 40 bytes | 1.5; 0.9 | Taken, the second up to 32 |
| A claim may lean on earlier ones of its frame, for a copy that is 24 bytes longer | 1.1; 3.1 on prose in its own order | Taken, for bursts of new text that no dictionary has. 5 to 16% of claims lean. |
| Naming a parent in the same frame by its place (whole frames, *other*) | 0.0 | No. An agent has seen its parent, so that came in an earlier frame. |
| An index twice as large; copies of 3 bytes | 0.6; 0.1 | No |

The encoder's time is misses of the cache, in the index and then in the dictionary. The decoder's is the library's: with a dictionary it does not use its assembly.

## The log

- **Positions are those of the plain log.** A record keeps its position and stamp whether it is plain, packed, or a survivor of expiry. So the index, the list of dropped records and cursors know nothing of packing.
- **A stamp is the position plus a salt**, drawn at each start and after a failed write. Random stamps took 4 bytes in the log and 4 in the index.
- **One kind of file** holds plain records and frames, each with a checksum. A bad page costs the frames on it, of about 20 claims each, and the error names their positions.
- **A fence for each frame**, as two varints: about 50 MB of memory at 200 million claims, by estimate. One for each 16 KiB came first, and made each read 21 KB.
- **Packing in the background** copies the codes that it finds, and packs the rest. It reads the new file back, unpacks what it packed, and compares a hash before the old file goes.
  It leaves a damaged file alone, or a rebuild would no longer see the gap. It waits for a backlog to end, and an idle log gives up its tail after a second.
- **A dictionary is two files**, written before the first frame that needs it and deleted after the last. Each mends the other. Parity would have been smaller, but two copies are 3 to 8 bytes a claim at 300,000 claims, and survive a lost file.
- **Renewal.** Each time that a node has packed as much as its log holds, it packs a sample with its dictionary. Only if the result has moved by 4%, or the sample has grown, does it make another, which must gain 2% and pay for its room.
  Making one each time took, by estimate, a fifth of all the CPU of packing.
- **Expiry** copies survivors' codes. If over half of a file has gone it packs them again, with a dictionary that the file did not use, so the old one goes. A file that loses less keeps its dictionary, with any pieces of dropped text in it.
  That alone let [each drop's survivors keep a dictionary for good](../bugs/1460-dictionaries-outlive-their-claims.md), so the claims of one that is little used are packed again too.
  A reclaim [now always copies](remembering-counts.md), and leaves the text to the retirement of dictionaries.

Two mistakes came of the log's having two sizes. Headroom on the disk was worked out from the plain size, so a log that packed well called an empty disk full. And a log that shrank was taken for one that had taken claims.

## Measured

Bytes a claim at rest, with the dictionaries (`bench/anatomy`, one run each, on a seed that nothing was tuned on). The index adds 118 to 123.

| Claims | Words | Mix |
| --- | --- | --- |
| Plain | 728 | 950 |
| 300,000 | 307 | 306 |
| 2 million | 294 | 311 |

The aim is met for words and missed for the mix, of which about 140 bytes are signatures, parents and hashes of evidence. The mix's vocabulary drifts, so each dictionary goes from 0.31 of
the plain size to 0.34 before it is renewed. Renewing four times as often would gain about 2% by estimate, but each dictionary takes 3 MB of memory.
The last figure is after 15 s of rest. Another run had 357 after 5 s, probably since one core had fallen behind a fill of about 20,000 claims a second. A store that falls behind now packs on several.
Real nodes on a busy machine, under `load` at 8,000 claims a second for 300,000 claims: one on the mix had 298 within 5 s of the end, and three on words had 305 within 15 s.

`bench/ingest -form plain` beside `-form packed`, on one core of a quiet machine, with 400,000 claims of the mix. Medians and ranges of three runs each, in turn.

| | Plain | Packed |
| --- | --- | --- |
| Live waves, CPU µs a claim | 15.9 (15.1-16.4) | 19.5 (19.1-20.7) |
| A refill with no network | 12.6 (12.5-13.0) | 16.5 (15.4-16.8) |
| A rebuild of the index | 5.3 (5.1-6.1) | 9.7 (8.6-10.3) |
| A cold start, ms | 52 (41-64) | 50 (48-64) |
| One claim by id, cold, µs | 149 (145-175) | 189 (141-226) |
| The same, warm | 9.0 (7.7-10.3) | 20.7 (17.9-23.0) |
| Reading and hashing every claim, warm, µs a claim | 2.1 (2.0-2.2) | 6.3 (5.0-6.6) |

So unpacking adds 3.6 µs, before what it saves on the links, where 3 was the aim. A start is as quick as before, and a cold read about a quarter slower. A scan of the log misses its aim by far:
it pays for unpacking, and did little else. Packing a plain log in the background takes about 44 µs a claim, with making dictionaries and reading back: some 2.5 hours of one core for 200 million.

Topic: The store
