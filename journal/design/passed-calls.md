# Passed calls

A new or wiped node refused reads until it held everything, and its agents could not relay or derive. A rebuild of the index refused everything.
With 2 million claims and a busy core that was 55 s, and it grows with the store. Such a node is now a *guest*: it passes calls to a ready *stand-in*.

## Options

| Option | Verdict |
| --- | --- |
| Clients fail over | No other node has the agent's key. Sharing keys lets any node forge, every API would leave loopback, and every client would change. |
| Publish at home, and borrow ancestors | A relay's ancestry has no bound, and a rebuild has no store to put it in. |
| The stand-in seals, and the guest gives the block to two peers | [Tried first](../measurements/a-first-try-whose-code-was-lost.md), with feeds passed too. It took 3,600 lines, and failed its fault test. |
| Two HTTP calls: seal, and then seal again with the signature | Not built. The second sealing can differ from the first, and the guest then cannot tell which block may be stored. |
| **The stand-in runs the ordinary handler, and calls back for signatures** | Chosen. Flow control, the echo guard, retries and both flushes are the code that there was. |

The connection goes to the peer's port with the node's own TLS identity. A server name in the handshake picks it out, so the protocol's wire did not change.
It carries JSON frames, one call at a time. HTTP there would have needed a full-duplex body for the callback.

## What the first try got wrong, and the rule for each

| Then | Now |
| --- | --- |
| Watches ended on a wrong last word. | No stream is passed, nor `standing`. A pager waits for its node. |
| A count was too low for its coverage. | Coverage is the stand-in's own, taken before its read. Only its clock is changed, as if the request had taken no time. Whoever takes over is first in sync as of the last answer. |
| Guests got 429s from a pool of their own. | A passed call uses its agent's share on the stand-in, like any other. |

The guest remembers each claim from before its signature leaves, for a minute, and gives them to whoever answers next, itself included. So a claim
whose reply was lost is found by its retry. Remembering only ids was simpler, but a 202 that was lost with its stand-in would then block the guest.

A second peer confirms each count by its id. The guest finds counts by the names of fields, so a new call cannot be left out. Comparing two whole replies would seldom agree under load.

## A wrong guess

The first version let any ready peer stand in, since its answers state their coverage. Four tests of lost disks failed at once. An agent had 201s whose only other
copy was on a stopped node, its node was wiped, and the one peer left told it that there were no such findings. The coverage was true, and it was still the old view that a wiped node waits to avoid.
A peer now stands in only once it has been in sync, since the guest's start, with the majority that the guest itself needs. That put off a refill's first answer from 0.05-0.17 s to 0.23-0.27 s.

Clients ask `/healthz` for the time before they publish, and MCP asks the status for its agent's name. So a guest answers both during a rebuild.

## Figures

Three nodes on one busy machine held a million claims, made by 0.5.0. One was rebuilt and wiped in turn, three times each. The first rebuild was its upgrade.

| | First read | First relay | Ready | Median read, passed | The same, direct | Slowest read |
| --- | --- | --- | --- | --- | --- | --- |
| Refill | 0.23-0.27 s | 0.24-0.29 s | 4.3-5.1 s | 8.5-9.4 ms | 2.3-3.4 ms | 48-331 ms |
| Rebuild | 0.38-1.07 s | 0.41-1.09 s | 2.7-4.0 s | 5.4-6.7 ms | 1.7-2.8 ms | 45-220 ms |

All 1,117 passed reads, of 15 kinds, were answered. But for `next`, each equalled a peer's own answer, apart from coverage, cursors, versions, `accepted_at` and the order of lists.
Ten million claims were not tried, nor ten refills in a lab of 100.

## What a test found

A model that had not written it tried it on real nodes, and found four wrong answers with honest peers. Each now has a test that failed before.

| History | Wrong answer | Rule |
| --- | --- | --- |
| Of five nodes, A's 201 is only on A and B. Both stop cleanly, and A rebuilds. | A's agent got 404 for it through C, though A's disk had it. | A guest that has kept its disk needs a stand-in that has met all the other nodes. So a rebuild passes nothing while one is down. |
| A guest passes a publish, and loses its peers. | A read with `stale=true` got 404 for it. | Such a read first gives the store the remembered claims, as a publish did. |
| A rebuilding guest shows a finding, loses its peers, and opens its store. | An observation with that finding's id as its only evidence was taken. | Until it is ready, its echo guards doubt it as they do an empty disk. A publish at the takeover waits for what was shown, as a read did. |
| A program asks a rebuilding guest for its status. | It had empty digests and no horizons. By their code, `diff` takes two such nodes for equal, and `import` skips its check of the far horizon. | It is 503 again, unless the caller asks for a brief one, as MCP does. |

Retries across a killed stand-in and the takeover kept their id. Withheld text, revoked agents, other nodes' agents, calls that are not listed, and a caller with no key got nothing.
Commands of 0.5.0 worked through a guest. The checker's changes leave calls that were not passed as strictly judged as before.

These were reasoned, and not run. A rebuild still misses its own 201 if the one other holder was wiped before it spread. A stream or `standing`
that comes just after the takeover does not wait for passed writes, though its coverage is true. If a caller leaves between the signing and the
stand-in's write, and its retry needs another `after`, the remembered first attempt gives the request a second id at the next switch.

Those three have since been fixed: see [which nodes pass calls](../bugs/11113-which-nodes-pass-calls.md), [takeovers](../bugs/11108-a-takeover-hid-what-a-peer-had-shown.md) and [retries](../bugs/11103-a-passed-request-got-a-second-id.md).

## Left out

- A claim with a missing parent gets 503. Pending on the stand-in, it would be in a pool that its agent soon cannot see or purge.
- A resolve is refused, as on any doubted disk. The guest could not check the sightings that it would sign.
- A node that has merely restarted is no guest, nor one that rebuilds after a crash. Its disk may be the only one with a claim that it acknowledged.
- What a guest remembers is lost if it restarts. Its claims are as safe as before, and reads then go by coverage alone.
- A cursor does not outlive a switch, and `import` still waits for the refill.
- Guests have no share of a stand-in's reads apart from their agents'. They take the first of six random peers to answer.

Topic: Running a lab
