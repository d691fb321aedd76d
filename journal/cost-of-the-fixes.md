# What the fixes cost together

The fixes between 8ea00bc and 66d836f put a little work on every publish: a table of requests under way, a second check of the token, two more passes over its text for secrets, and a note of how far the log is flushed.

We ran each build's own `echomem load --nodes 60 --duration 20s --seed 8820 --retractions 0.02 --runs 0.1` four times, by turns, on 32 AMD EPYC cores with nothing else running. The runs are in order.

| | 8ea00bc | 66d836f |
| --- | --- | --- |
| CPU a claim a node, µs | 44.8, 37.4, 36.8, 34.0 | 37.1, 38.1, 34.8, 34.5 |
| Worst node's p99 to counted, ms | 188, 193, 184, 184 | 184, 190, 184, 184 |
| p99 to a 201, ms | 46.6, 35.3, 27.9, 25.6 | 28.9, 45.1, 23.8, 26.1 |

No difference shows. The machine's own drift, a quarter from the first run to the last, is larger than anything between the builds. With 60 nodes a publish is a small part of a node's work, so this would hide a cost of some microseconds for each.

Not timed: 6bb436f beside these, and reads of large findings, where the fixes for explanations and watches do add work. Each of those entries says what.
