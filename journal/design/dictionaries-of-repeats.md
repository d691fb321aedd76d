# Dictionaries of repeats

## The problem

A [dictionary](packed-claims.md) was pieces of 256 bytes from a sample of claims. A piece was chosen for its common strings, and brought along whatever stood between them,
so [expired passwords stayed on the disk](../bugs/1522-expired-text-stays-in-a-dictionary.md). Packing everything again at each drop would cost hours in a large store, and would not reach backups.

## The rule

A dictionary's text is only *repeats*: stretches of 8 bytes or more that stand whole in three claims of the sample. A hash table finds the candidates, and the bytes are then compared.
Repeats are sorted by worth, so their order does not tell what stood beside what. Asking only that each 8 bytes be common would have let through a sentence of common words.

What can remain after expiry is text that three or more claims had, until the last claim packed with that dictionary has gone. A secret that was published three times is such text,
and so is the beginning that three secrets share.

The bug's case looked for `password=` and any 20 hex digits, and still found 1 to 7. Checked against the passwords that had been published, none was real, with three or eight tenths of the claims expired.

## Bytes

Bytes a claim in frames, on the 10,000 claims after the sample, whose size in MiB is in brackets. *Real* is `load`'s traffic with paragraphs of changelogs and source comments as bodies.

| | Words (8) | Words (16) | Mix (8) | Mix (16) | Real (16) |
| --- | --- | --- | --- | --- | --- |
| Pieces of 256 bytes | 305.4 | 273.7 | 300.7 | 287.7 | 252.6 |
| Repeats | 318.2 | | 308.9 | 293.1 | 254.2 |
| A copy that extends backwards replaces the short ones before it | 317.2 | | | 288.8 | 253.0 |
| About 400 claims are held out for the tables, not an eighth | 311.5 | 266.9 | 303.0 | 286.6 | 251.8 |
| The stored dictionary, KiB, before and after | 388, 372 | 779, 734 | 374, 240 | 744, 506 | 798, 678 |

The format and the decoder are unchanged. A claim of the mix has 35.7 copies to unpack, where it had 37.3. Training is four to six times dearer: 1.6 to 2.4 s for a full sample on a busy machine.

Tried on the mix, and not taken:

| Change | Gain |
| --- | --- |
| The commonest copies again at the dictionary's end, where offsets are short. I had expected 5 to 8. | -0.9 |
| Other costs for literals and offsets in the parser, on top of that | 0.5 at most |
| Looking up the string across a copy's end, for a longer copy | 1.2, for one more look-up a copy |
| A table four times as large for finding repeats | 0.8 |
| Taking repeats in order of worth, not length | 0.9, for another pass |

The aim of 280 bytes of log on the mix is still missed. With a fresh dictionary a claim has 64 bytes of signature, 64 of parents, hashes and times, 36 of literals, 118 of copies and about 5 of sizes.
A copy takes 26 bits. The log adds the dictionaries, and what is lost as the vocabulary drifts between renewals. Leaving out zstd's fixed header bytes would gain about 2, by estimate.

## In the log

With `bench/anatomy`, one run each, 300,000 claims take 309 bytes each on the mix and on words, where they took 306 and 307. A million of the mix, on one core, take 313.6, against 314.0 with pieces.

Those runs showed a mistake in renewal. It waited for as many bytes as the log had on the disk, so a log that had fallen behind with packing, and was mostly plain, waited up to three times too long.
It now goes by at most a third of the plain size. The million then had four dictionaries, not two, and took 307.4.

## Retiring them

A node counts the withheld claims that have expired. Each time that number changes, it lists all its dictionaries in `log/retired`, and the packer frees each file of them. The list outlasts restarts, and catches frames that a slower peer sends later.

| Weighed | Why not |
| --- | --- |
| Retire at each drop | A busy lab drops a quarter at a time. So each node would pack every claim four times, where now one node packs it once. |
| Retire a dictionary once the horizon passes its date | It has only the date of its last claim, and a backdated one goes long before. |
| Retire only those that have the claim's text | Nearly every claim has some common text, and a node that has missed the claim cannot look. |

The cost is one packing of the whole log on each node, at a fifth of a core, for each cut that takes a withheld claim. A new or upgraded node of such a lab does it once too. It was not measured on a large store.
One dictionary then serves claims of all ages, and each node has its own.

## After any drop

Retiring at each drop costs too much only because drops can come often. So a node lists its dictionaries at a drop, and retires those 2 ms later for each claim that it holds. The list and its date are in `log/retired`.
A drop during that wait begins the next, so text outlasts its claims by at most two waits and one packing.

The first draft retired all that a node had when its wait ended. By reading, a node that was a second later than the one which packs for the lab then retired that one's new dictionary too, and packed every new claim again.

A lab of 200 million claims packs each log again every 4.6 days. We estimate that at a hundredth of a core on average, and it writes the whole log once. It was not measured.

## In backups

Once its node has a horizon, a run stores none of the node's dictionaries. It packs what it fetches with the folder's own, and makes a new one from its first 16 MiB, if it fetches that much. The folder's format is unchanged.

A first run of 150,000 claims, with sentences of this journal as bodies, took 3.9 s of processor time where copying took 0.9 s, and 23.1 MB where that took 21.4. That is one run each, on a busy machine.
By extrapolation it adds 3% of a core at 80,000 claims a minute, and about a core-hour to a first run of 200 million.

| Weighed | Why not |
| --- | --- |
| The node says which dictionaries await retirement | In a busy lab that is nearly all, nearly always. |
| Refuse those that are dated before the folder | That date is a claim's `at`, which its agent chooses. |
| Fetch again each section whose dictionary was retired | A folder that never forgets would gain a copy of the lab at each retirement. |

The last would also be needed to rid a folder of claims that it once saved, since a section stays until half of it has expired.

Topic: The store
