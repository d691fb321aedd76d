# Sharing out verifications

39 agents that each took the first finding with one witness made 780 verifications where 20 were needed. The aim: 40 agents, a fifth of
which die, give 1,000 findings a second witness with at most 1,200, among thousands of enrolled agents that never ask.

## Options

| Option | Result |
| --- | --- |
| Take one at random (prototype) | 78 to 80 for 20. |
| Mark it with a `verifying` claim first (prototype) | 20, with 41 lasting claims. |
| Rank the agents by a hash, and admit one more at each `patience` (prototype) | 20. But the prototype knew who would ask. |
| The same over all enrolled agents, doubling the ranks at each `patience` (reasoned, not built) | A lone asker among 4,000 waits about 11 patiences. An old backlog is open to everyone, which is taking at random. |
| A hash of the *nodes that are asking*, and offers that nodes remember and tell each other | Chosen. |

Who is asking cannot be worked out from the claims, so it is recorded, in memory. A node knows its own agents exactly. It puts their filters and
offers in a *notice*, a field of the health report that already reaches every node. A lab in which nobody asks sends nothing more.
A notice takes up to about 1.5 s, so it cannot separate nodes that see a new finding together. The hash does that: a node takes its own share at once,
and after each 3 s that it has gone short, twice as many ranks. So `patience` only has to mean "how long a verification may take", and
an agent that asked once and left costs the others 3 s and not 10 minutes.

## What each rule gains

`TestAgentsShareOutTheirWork`: 40 agents on 8 nodes, in simulated time, with notices 1.5 s late. Verifications, with one rule taken out:

| Without | 1,000 at once | 200, five a second | 20, agents starting together | 1,000, work of 3 patiences | 1,000, lists of 5 |
| --- | --- | --- | --- | --- | --- |
| Nothing | 1,013 | 200 | 20 | 1,040 | 1,035 |
| The head start | 1,094 | 1,097 | 49 | 1,038 | 1,064 |
| The first call's pause | 1,012 | 233 | 39 | 1,040 | 1,041 |
| Putting lapsed offers last | 1,011 | 200 | 20 | 1,209 | 1,029 |
| More time for an agent that works through its list | 1,013 | 200 | 20 | 1,040 | 1,061 |
| Offers in notices | 1,011 | 205 | 20 | 1,053 | 1,060 |
| Any notice | 1,102 | | | | |

Offers in notices gain little here because no verification is much longer than the head start. A real one takes minutes, and every idle node would then take the finding.

The pause was not in the first design, which counted on agents arriving at different times. A fleet that one timer starts does not. So when fewer than 1,024
findings are free, a node that has just begun to ask holds the call for 1.5 s. A lone agent pays that too, unless its lab has one node.

On 8 real processes that shared one core, with 4,000 agents enrolled, and 40 Python agents of which 8 died with work in hand:

| Findings | Work | `patience` | `limit` | Verifications |
| --- | --- | --- | --- | --- |
| 1,000 | 1 s | 4 s | 1 | 1,011, 1,012 and 1,027 |
| 1,000 | none | 1 s | 10 | 1,005 and 1,006 |
| 1,000 | 0.1 s | 0.3 s | 3 | 1,042 and 1,061 |
| 1,000 | 0.5 s | 0.1 s | 1 | 1,059 |
| 1,000 | 0.1 s | 1 s | 100 | 1,000 |
| 200, ten a second | 1 s | 4 s | 1 | 200 |
| 20 | 1 s | 4 s | 1 | 20 and 21 |

## Finding candidates

The index has no list of findings that lack witnesses, since ingest would pay for it. For each filter a node keeps a set of the findings that may qualify,
filled newest first and only as far as calls have gone. A call strikes out what no longer qualifies, and first reads the rows that have come since the last, to put back what may again.
A drop or a new record starts it afresh.

Medians in ms, on one core of a busy machine. The large store has 20 million claims, and 300,000 candidates under the prefix.

| | HTTP | Python | MCP | Command |
| --- | --- | --- | --- | --- |
| 1,000 candidates | 2.0 | 2.6 | 3.5 | 20 |
| 300,000 | 1.3 | 2.4 | 2.8 | 18 |

A filter's first call took 5 to 10 ms there, and 18 and 47 ms with prefixes that few recent findings had. The agent that had itself reported all 300,000 took 1.2 s, and then 40 ms a call.
At first every call checked each finding that was left to another agent, to count `waiting`: 65 ms for a list of 100, with up to 3,000 offers out. It now counts only for a short answer, and up to 50: 8 ms.

A finding with no standing witness is not offered: it was retracted, or is somebody's summary. The traffic of notices was [measured and bounded later](../bugs/1780-expiry-reopened-and-lost-joined-bugs.md).

Topic: Importers, agents and the page
