# Trying to break the faster live path

A model that wrote none of it tested shared signature tables, signing together, the pace of waves, early refusals, the new decoder and larger commits.
The machine's load was 100 to 300 on 32 cores, so no time here is a measure of speed. It found no lost claim, wrong answer or crash.

## On real processes

| Trial | Result |
| --- | --- |
| Six nodes with 1,200 agents for 150 s. Every 7 s one was killed, killed as it started, frozen or wiped, an agent was enrolled and another revoked. They used all three verifiers; one had 128 descriptors, and one no capabilities. | 203,155 counts right, and equal digests. No node kept more than one set of tables. The one with no capabilities made its own. |
| A second lab beside it, whose nodes were killed and came back as this build or the last release | 85,911 counts right |
| Batches of 1 to 300 with refused, pending and repeated items, while one node refilled again and again and its sources were killed. Two nodes had the race detector. | No race. The library passed all 39,043 signatures. Replies for accepted claims differed from a later read only in counts and in what says that one is withdrawn. |
| 6,000 claims a second, with kills every 13 s and one disk of 70 MiB that filled | Each node opened within 0.6 s, and all agreed once the disk grew. With `GOMEMLIMIT=96MiB` a node peaked at 83 MiB; the root, with no limit, at 192. |
| Floods until 507, with and without a kill, and then `retain --now` | Publishes were taken again within 5 s. But 507 came early: [bug 1820](../bugs/1820-fast-claims-pass-for-a-full-disk.md). |
| Up to 900 callers that wait for each answer, starting over a second | No 429, but for 200 callers with batches beside a flood while five of six nodes froze. That was the same before early refusals. |
| Four nodes with 24,000 agents, one in its own namespaces with a read-only root. The first maker could not write its tables, and the next was frozen. | 39,448 counts right. While a maker cannot write, the others go without large tables. |
| Both roots of 14 nodes killed together, ten times | A survivor held every claim that had got 201. |
| The deleted case of bug 1541 | It passes: 17 MB at both ends. |

No real container, memory cgroup or systemd sandbox was tried. After a kill, `verify` can count as pending some claims that are accepted, on the last release's stores too. A start clears that.

## Against the libraries

- 170,000 signatures on each of AVX2 and AVX-512, with random keys, equal those of `crypto/ed25519`. With tables of random budgets, no flipped bit or wrong key passed.
- In the source of signing and its generator, no branch or address depends on a nonce. Its timing was not measured.
- 152,000 generated payloads, up to the largest, came back through dictionaries trained on odd text. 655,000 damaged frames caused no panic, nor did four minutes of fuzzing against zstd.

## The changed tests

Each switched rule was still caught. But once the pace followed crowding, most scenarios met only one pace:

- Five tests of cost had moved to a crowded lab, which left the usual lab without them. They now run in both.
- No random faults met a crowded lab. Some now do.
- A slow node was allowed 300 ms, a limit made for long waves. It is now 225; six seeds gave up to 195.

A store test of claims that expire while they are supplied now leaves the refusal to the server, and the scenarios of cuts and fetches passed without that. It now has its own, and a switched rule.

Running the scenarios crowded showed what the second tree's longer wait costs. Long waves had met the limits below. Nothing was lost.

| p99 in a crowded lab, ms | Now | The limit |
| --- | --- | --- |
| The first root is slow or frozen, on six seeds | 374 to 535 | 300 |
| It withholds claims | 680 | 500 |
| A tenth of the nodes freeze, with both roots | 877 | 600 |

The first has a new test. A guess of 475 ms for its limit failed on three seeds; it allows a wave and two waits, which is 575.

Topic: Spreading claims
