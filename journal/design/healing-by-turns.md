# Sharing out a heal by turns

## The problem

800 nodes must agree within 20 s of a 10-minute split's end; 9f18561 took 47. Until 18f5ec3 the work was shared as in
[healing.md](healing.md): once the two trees had joined, each node was dealt a partner by rank.

We gave the simulation a price for serving (a quarter of ingest) and a backlog that takes 8 s to ingest. A node that serves one
other should then be done in 10 s. Each row is one seed.

| Case | Partners (0b96785) | Turns (18f5ec3) |
| --- | --- | --- |
| Even split, 200 nodes: time; most backlogs that a node served | 15 s; 3.1 | 13 s; 2.0 |
| Even split, 800 nodes | 25 s; 8.2 | not run |
| 195 empty nodes join 5 full ones | 78 s; 26.7. The founders stopped being ready. | 28 s; 6.7. They stayed ready. |

At 800 nodes the median node served 0.1 of a backlog. Each node there sweeps 25 peers a second, so we infer that nearly all had found a
random peer before any partner was dealt, and a node that is pulling ignores its partner. Dealing could not help the joiners
at all: only five nodes had anything.

## Turns

The server is the one node that knows its load, so it decides. A pull that proves large asks for a turn, and one that is declined
asks random peers. One mechanism covers a heal, a mass join and one node's return, and the dealing is gone.

The puller names the share that it will put up with: 1, then 2, and slowly more. Starting at 1 matters in small labs, where
serving twice costs a node on half a core several seconds. Of 16 heals of four nodes, 11 had one node serve two when pullers took a share of 2 at
once; up to 8 when they held out for 0.6 s; at most 4, the test's limit, at 0.8 s. Raising it with time keeps slow or lying pullers from holding both turns for ever.

The first version asked for the turn with the first fetch, and cancelled its search once granted. One node of 200 then sat idle for 10 s. We did not trace it; it
went when the search was made to outlast any pull.

## A collapse that the simulation could not show

On 800 real nodes with `retain` on (3976ed8), 80 were frozen for 14 s. They took 20 to 108 s to be ready again, and one named 435 peers as
making no progress. The whole lab dials a node that it has missed, and each link starts a pull both ways. Pulls gave way to one another only
once they had found 64 missing claims. But the woken node still held what the others had collected, so, by our reading, each comparison first spent
long among old ids and found nothing. The simulation has no expiry, and charges nothing for comparing. 100 real nodes did not show it either.

Now a comparison that is dear runs alone and needs a turn too, a node makes at most 8 pulls at once, and a crowded node does not pull in
return (04cdbd1). In the same test at 8bb4a76, with a core for each node where there had been 0.6, all 80 were ready within 11 s.

The first measure of "dear" allowed 40 bytes for each claim found. A small heal of backdated claims passed it, and so needed turns. It now allows
1 KiB, which is about what a lone difference costs (fa316d9).

## Blocks fetched twice

A heal of 2,000 claims may cost a node 1.5 times the missing bytes, and one run cost 2.02. We did not catch that run's cause. The simulation showed two kinds of waste:

- A second pull had listed its ids while the first ran, and looked for a rival only after the first had ended. It now starts again if any backlog has brought claims since it began.
- Until the trees have joined, many leaves fetch the same few claims from the other tree, and each sent them up. For 3 s after a backlog, such claims are left as a gap.

With both, the worst node of 100 received 1.02 to 1.43 blocks for each that it gained, over three kinds of split and eight seeds. With either alone, one seed gave 1.6.
Two other guesses changed little, and were taken out: leaving a member's few claims to the tree, and dropping the pulls that fell due during a backlog.

## Which rules stay

`simulation/rulelist_test.go` switches off each rule of repair, and names a scenario that then fails. At first 24 of 37 passed the scenario that we had named. We wrote
scenarios for most, and deleted three: pulling again at once from a peer that is still filling (the join was quicker without, 14.9 s against 15.7),
asking the stalest of four random peers, and comparing with a busy neighbour while not ready.

Two that we deleted had to come back. Without auditing the uplink every other time, a withholding root kept 21 and 23 children in ten labs, against 3 and 1.
Without the dialled end's pull, four scenarios failed on one seed or another; none of them is about that rule, so its evidence is the weakest.

## Left undone

- The design asked that watermarks pass a backlog, by fetching a live claim's ancestors first. We did not build it. A node stays ready on the
  heal's progress, and its `connected` falls to 1 meanwhile, which is too low but never too high.
- A node waits for a neighbour that is pulling, and hears of nothing else. So a backlog on one node of 24 took 18 to 36 s to reach all, for 8 s of ingest.
- A node could begin a backlog from a slow peer, and keep to it. [slowest-node-in-a-heal.md](slowest-node-in-a-heal.md) has the fix, and why ancestors are not fetched first.
- Turns ignore sites.

Topic: Repair and readiness
