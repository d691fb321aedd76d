# What a flood of publishes costs

## The problem

Six nodes with a core each carried 18,000 single claims a second within 250 ms, or 30,000 in batches. The aim was 1.5 times each.
We expected the cost to lie in HTTP and JSON, and meant to build the prototype's direct door. The profiles said otherwise.

## Each change

Shares of all nodes' CPU, with four nodes on a core each of a busy Xeon. Each is from one profile, and later ones are shares of a smaller whole.

| Part | Before | Change | After |
| --- | --- | --- | --- |
| Signing | 15% in batches; 8% singly | Eight at a time, below | 10% and 4%, with AVX2; 2.7% singly with IFMA |
| Reading a batch back from the log for its reply | 10% | Blocks of up to 4 KiB are kept, and paid for | None |
| Looking for tokens in the text | 4% in batches | ASCII is not respelt, and the search skips a token's length at a time | Out of the profile's top, under 2.5% |
| The collector, and its shrinking of 1,000 connections' stacks, which then grow again | About 16% singly | A node is in a hurry from 32 MiB a second, not 64, and may hold a second's worth. It collects half as often. | About 9% |
| A batch yielded at each read of its body | A p99 of 330 to 570 ms, at 25,000 a second | It yields after 3 ms | 160 to 190 ms |

**Signing.** No id depends on a signature, so sealing leaves it out, and a group is signed just before it is stored. Only R = rB is ours; hashes and scalars are the libraries'.
The nonce is secret, so each addition loads all 16 entries and picks in registers, and the digits are made with no table. A result that is off the curve sends the group to the library.
That guard worked by accident, when a build with stale assembly gave right signatures slowly. A fuzz test holds the bytes to the standard library's. Constant time is by construction, and was not measured.

| µs a signature, signed together | 1 (the library) | 2 | 4 | 8 | 64 |
| --- | --- | --- | --- | --- | --- |
| AVX2 | 17.3 | 13.7 | 8.1 | 5.8 | 4.9 |
| AVX2, with one scalar inversion for the eight lanes | 17.0 | 11.3 | 5.9 | 5.2 | 5.1 |
| IFMA, with that | 14.3 | 8.5 | 5.0 | 3.3 | 2.7 |

**The collector's room costs memory.** Its goal is a share of what is live, and with a share of 400% a node once reached 245 MiB. The soft limit now follows the goal in a hurry, which gave 152 and 192 MiB, against 115 with the old rule.

**A wrong guess.** We blamed the batches' delay on the window's slow start. A longer warm-up changed nothing. A log of slow batches showed them all waiting to be signed: on one core, each yield gave a commit of the index its 10 ms.

## The lane or the door

The lane stays. On a quiet Zen 3, offered 36,000 a second, six nodes stored 25,700, 29,500 and 28,300 with it, and 24,500, 23,900 and 24,300 without. At 24,000 it saves 4 to 6% of their CPU.
With the lane in place, the router and huma are about 3% and decoding JSON 2 to 3%. A door could not take all of that, and would repeat every check of a publish. It was not built.

Nor was a pool of warm goroutines for the lanes, which might save half of the 3% that growing stacks still takes.

## The result

**Both aims are missed.** The gain is about a tenth, not a half. These are from `bench/capacity/run.sh` on a Zen 3 with no AVX-512, on tmpfs, in turn with 1a5a7f9, three runs each.
Each rate ran for 7 s, on the store that the one before had left. The two labs ran side by side, and the host withheld much CPU in the first run of each and in the second of 1a5a7f9.
033a2c1b also packs every claim, which 1a5a7f9 did not, and has other changes than these.

| Offered a second | Stored, thousands: 1a5a7f9 | 033a2c1b | p99 of the delay, ms: 1a5a7f9 | 033a2c1b | µs a claim a node in the last run |
| --- | --- | --- | --- | --- | --- |
| 18,000 singly | 17.0, 18.1, 18.1 | 18.2, 18.1, 18.0 | 369, 178, 158 | 145, 307, 170 | 49.8 → 45.2 |
| 22,000 | 20.4, 21.0, 21.6 | 21.8, 21.8, 21.9 | 463, 315, 227 | 283, 328, 227 | 41.6 → 37.8 |
| 27,000 | 23.2, 22.8, 23.6 | 24.6, 24.9, 25.6 | 328, 369, 352 | 418, 430, 319 | 39.7 → 35.3 |
| 30,000 in batches of 100 | 24.2, 30.0, 30.0 | 30.0, 30.1, 30.1 | 2,228, 188, 166 | 150, 221, 154 | 23.6 → 20.2 |
| 38,000 | 27.3, 35.1, 37.0 | 36.5, 38.2, 38.0 | 2,425, 1,024, 426 | 414, 385, 223 | 23.6 → 20.3 |
| 45,000 | 33.1, 35.3, 33.8 | 31.8, 37.6, 37.0 | 1,311, 1,688, 2,015 | 2,261, 4,129, 1,294 | 25.1 → 23.5 |

Flooded with single claims, the worst node took 187 to 244 MiB, against 119 to 195. Stacks have since been counted against the collector's room.

What is left is flat. A single publish costs its node about 100 µs, of which no part is over 15: the socket's calls, garbage, the store, JSON, sealing, signing and the reply. Verifying, at an eighth of the whole, is the largest part of all.

## Restoring and verifying

On eight of those cores, a million claims of 4,000 agents restore in 4.2 to 4.5 s, or about 230,000 a second. The aim is 300,000. On the Xeon a restore took 16 µs a claim and kept under four of six cores busy.
We suspect, but did not show, that the cause is one request at a time, each ending in a flush.

`verify` takes 27 to 36 µs a claim on the busy Xeon, where ingesting the same claims plain took 11 to 14, so that aim is missed too. Over half is the audit's lookups in the index, one at a time, each with a page's checksum.
On a node that had been killed, the replay left the index's files marked as unmappable. Without that mark, reads fall from 17% of the time to 7%. The machine's noise hides that in the total.

Topic: Publishing and load
