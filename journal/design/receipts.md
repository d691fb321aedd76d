# Receipts: a watermark that passes a backlog

## The problem

A node took a neighbour's watermarks only while it held all of that neighbour's log. In a heal nobody does, so `connected` fell to 1, and a rule kept nodes ready all the same.
That is [bug 640](../bugs/640-documents-that-disagreed.md): an answer under 45%. Without the rule, one slow link made idle nodes refuse reads for 38 s.

The promise asks less than the protocol did. A node *covers* a peer when it holds what that peer has acknowledged, which is a few claims a second, and not what it has pulled.

## Options

| Option | Outcome |
| --- | --- |
| Refuse under 45%, and nothing more | Built earlier, and taken out: the slowest link stops the rest. |
| List only live claims, and pass watermarks over the gap | Not built. A list cannot say whose claim it is, so one claim of the other side that cites its backlog stops every watermark. |
| Positions in the first root's order | Not built. After a join the root may be of the other side, and cannot accept, let alone number, a claim that cites this side's past. |
| A count or a hash for each node, of the claims that it signed | Not built. An import or a retry acknowledges claims that were signed elsewhere or long ago, a pending claim is signed and not acknowledged, and expiry changes the sum. It also cannot say which claim is missing. |
| [The first receipts](the-tail-of-a-heal.md#receipts): each node sends one twice a second, in a chain | They cost the square of the lab, a move broke the chain, and on real nodes `connected` still fell to 1 or 2. |
| **Receipts on the heartbeats, with a fetch by id** | Kept. |

## What differs from the first receipts

- **An idle node sends none.** That nothing was acknowledged is said by a second list of ages, a byte for each node. The rest grows with the claims: up to 60 bytes each, on each tree link.
- **There is no chain.** Every node keeps 10 s of receipts, and gives a new neighbour all of them. A watermark that is under 8.2 s old can go on, whatever moved meanwhile.
- **What is lacking is fetched.** A wave cannot be relied on for one's own side's claims: they go up to a root that may lack their parents, and stay in its pool. We take that for the cause which the first try never found, since one such claim stops its node's watermark for good.
- **So are its ancestors.** Earlier entries held that no design could work, because a node of one's own side may cite the backlog. It can while the ancestors are few. Past 4,096 the node refuses reads, which is then right.
- **A receipt may name nothing.** It then stands for all that its node held. That one form serves for a restart, a disk in doubt, and running out of memory: any node may take the ids out of any receipt, and only availability suffers.

There are two moments for each peer now. Being in sync still decides admission, audits, cuts and whom to pull from. Receipts decide only `connected`, `synced_at` and readiness.
They are sent only in a heal, so the live path pays one append for each publish.

A node that falls under 45% in a heal stays *established*: it keeps its children, and its part in cuts. Otherwise it would be taken for one that is refilling, which drops live claims that lack a parent and so could not come back early.

## Figures

`heal -nodes 48 -agents 960 -minutes 1.5 -orphans 0.07 -cores 0.125 -rate 333`, one run each, on six cores of a busy machine:

| | Least `connected` of 48, on every node | Nodes that refused | Bytes received for each claim gained |
| --- | --- | --- | --- |
| Before | 1 | 0 | 787 |
| Receipts | 24 | 0 | 778 |

On 200 real nodes with an eighth of a core each, every node covered at least 100 throughout, and none refused a read: with no load, under load, and with a cut falling due.
Under load the heal took 21.7 s with receipts and 21.3 without, and a node used 2.4 s of CPU against 2.2, in one run each.
That load cites its own side only. Receipts do not save a lab with [an eightieth of a core for each node](../bugs/509-heal-while-collecting.md).

The simulation now checks every node's watermark for every peer against what that peer acknowledged. It had checked only at full coverage, so it could not have seen a false 8 of 16.

Topic: Repair and readiness
