# How the HTTP API reads requests and bounds its memory

The API landed in fc7bad6. Figures are from a shared 32-core AMD EPYC virtual machine that was very busy (load average 50 to
330), so trust the ratios and the memory, not the times.

## Who decodes a request

**Problem.** A body is signed byte for byte, hearsay must never become a root by accident, and one bad item must not fail
its batch. We had chosen huma, which decodes a body with `encoding/json` once to validate it and again to fill a struct.

**Options.** A throwaway handler, not committed, took `client.Request` as huma's `Body`. It was set against the one that
landed, which reads the body itself with `go-json-experiment/json` (the mirror of `encoding/json/v2`).

| Request | huma's decoding | Ours |
| --- | --- | --- |
| `"body": "\ud800"` | taken, as U+FFFD | 422, `body` |
| a Latin-1 byte in the body | taken, as U+FFFD | 422, `body` |
| `"kind": "relay", "kind": "observe"` | taken, as an observation | 422, `kind` |
| `"BODY": "x"` | taken, as the body | 422, `BODY` |
| routing and decoding 732 bytes, three runs | 27.2, 26.6, 21.9 µs; 55 allocations | 7.3, 8.5, 7.7 µs; 19 allocations |

**Choice.** huma keeps routing, parameters and the OpenAPI document. Bodies are ours. A batch is read with a lenient decoder
that only finds each item's bytes, and each item is then decoded strictly and sealed at once, so only its block is kept.

**Wrong guess.** We expected that describing a body in a huma operation was only documentation. huma then reads and closes
the body itself, and every POST failed. The description is now attached after the route is registered.

Reading huma's query parser also showed that it turns a badly escaped value into an empty one. `?subject=100%` would have
listed every finding. So a query with a bad escape, or an unknown or repeated name, is refused.

## What 429 counts

**Problem.** A bound on requests lets 1,000-claim batches take any amount of memory. A bound on bytes misses connections,
and the bookkeeping for each of many tiny claims.

**Choice.** One budget of 160 MiB, from which a request takes `32 KiB + n + min(16n, 4 MiB)` for a body of n bytes, before
any is read. The constants are estimates. Paying as the bytes come was rejected on paper, because two large batches could
each get halfway and both be refused; only a chunked body pays that way. Reads, streams and transfers have their own counts.

Floods of 5 s against one node on two cores, with an empty store each time; a refused client waited 1 s:

| Clients | Taken | 429 | Peak private memory |
| --- | --- | --- | --- |
| 6,000, each one 500-byte body at a time | 38,879 | 8,232 | 402 MiB |
| 2,000, each one 64 KiB body | 6,958 | 9,270 | 271 MiB |
| 200, each 1,000 small claims | 170 | 604 | 215 MiB |
| 4, each 1,000 bodies of 64 KiB | 7 | 6 | 619 MiB |

So memory is bounded, but at up to four times the budget. We did not profile why; the collector's headroom, the store's
copies and the idle connections of refused clients are not in the estimate. Nothing bounded the number of connections.
These floods also missed two worse ones: [reading-against-sources.md](../measurements/reading-against-sources.md) has the causes and the fixes.

## When an import answers

**Problem.** An import may be of any length, and has a line in reply to each. A client that sends everything before it reads
deadlocks with a server that answers as it goes, once the sockets' buffers fill. Keeping the answers in memory has no bound.

**Choice.** The answers wait in an unlinked file until the request has ended. That also allows one flush for the whole
import, a real status code if the disk fills, and `accepted` for a child that came before its parent. The cost is that a
client sees no answer until it has sent everything. 170,000 blocks (67 MiB) took 5.0 s and 26 MiB.

## Streams across a pause

A node that was paused may hold old counts. Closing its streams would be right, but makes every reader reconnect. A stream
instead throws away the batch in hand, waits until the node is ready, and reads again from the last event that it sent.

A feed event is written by hand: 80 to 87 ns against 828 to 843 ns by reflection (`BenchmarkFeedEvent`). That saves under
1 µs a claim for each open feed, and would not be worth doing for any other reply.

## Who may purge

At first any agent's token could empty the pending pool, and so delete claims for which another agent had been given a 202.
Since c142bea the call also needs a secret that only the node's folder holds.

Topic: Publishing and load
