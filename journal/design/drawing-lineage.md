# Drawing a lineage

## The problem

The claims that an analyst most needs to see are the worst to draw: one observation echoed along 500 paths, or a chain
10,000 deep. In an early prototype dagre overflowed its stack near 3,000 hops, and nobody can read 1,000 boxes anyway.

## Options

| Option | Verdict |
| --- | --- |
| The page walks `GET /v1/claims/{id}` | One request a claim, and a second copy of the logic in JavaScript. Not built. |
| The node folds relays alone | Costs nothing, as a relay knows its source and distance. But a chain of derivations, or an echo by summaries, would be cut long before its root. Not built alone. |
| The node also folds each derivation that has one box above it and one source below | Chosen (f8213e9). Visiting newest first means that all of a claim's links upward are known on its turn, so one pass does it. |

The first three such derivations are still drawn, because in a short lineage they are what the reader came for. What will
not fold (a rolling summary, a merge of 1,024 observations) is cut at 48 boxes, and says so. Colours go by origin and not by
root: two observations by one agent count once, and two colours would say otherwise.

From following a link to the drawing being in the page, in Chromium (`BenchmarkLineage`; the mean of 10, in four runs, of which
the quickest was at a load of about 10 and the rest at up to 60, on 32 cores):

| Shape | ms |
| --- | --- |
| 500-path echo | 40-78 |
| 10,000 relays | 24-72 |
| 10,000 derivations | 156-267 |
| Rolling summary, 1,024 deep | 79-96 |
| Merge of 1,024 observations | 72-144 |

Derivations cost one read each, so past 25,000 that chain is cut too, and its root is shown as a witness.

## Polling, not the feed

The list of findings is read again every 2 s. The feed would bring each open tab 1,333 events a second to keep 50 rows
current. This was reasoned, not measured.

## What looking at it changed

The first finding view listed 25 messages and drew the newest of them. Every test passed, and the screenshot showed 22
identical relays under a drawing that said "1 independent origin", on a finding whose count was 3. Relays are now grouped by
source, and only a derivation is drawn unasked (8a02b59).

Topic: Importers, agents and the page
