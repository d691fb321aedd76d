# One JSON library, one backoff, one cache, and the usual words

The product had two JSON libraries, seven waits that doubled by hand, six maps that were emptied by hand, and many invented names.
The rule for tidying them was that no behaviour and no stored byte may change. That rule decided most of what stays apart.

## JSON

The API needs `go-json-experiment/json`, which can refuse repeated names and invalid UTF-8. So `encoding/json` had to go.

That library's own defaults would have changed stored files: it writes a nil slice as `[]` and a map in any order, and `omitempty` keeps a zero.
Its package `v1` is the same engine with the standard library's defaults, so files changed little but their import. There are still two sets of defaults: strict at the API, and lenient for our own files.

We guessed that `v1` was exact. It is not. Both libraries were given 100,000 damaged texts, and 20,000 random values of each of twelve types, among them the key file,
`cluster.json`, the old `mesh.state`, a proof's line and an export's header.

| Compared | Result | What was done |
| --- | --- | --- |
| What is valid, what is decoded, and the importer's guess of a file's format | The same | |
| What is written, for valid UTF-8 | The same, byte for byte | |
| Invalid UTF-8 in a string | `v1` writes U+FFFD itself, and `encoding/json` writes `\ufffd` | `terminal/text.go` and `notify/state.go`, which write file names and flags as given, keep `encoding/json`. |
| U+2028 in raw JSON | `v1` escapes it, so a request would grow | The client turns that escape off. It now sends U+2028 and U+2029 plain in every request, and the node reads the same text. |
| The words of a syntax error | Some differ: "in string" for "in string literal" | Accepted. It is the one difference that a user can see. |

Three more files import `encoding/json` only to name `RawMessage`, which the Go client exports and the MCP SDK takes. `imports_test.go` lists all five, and refuses another.
Tests keep `encoding/json`, as a second reader of what the product writes.

## Backoff

`backoff.Policy` is a first and a longest wait. It reads no clock and draws no random number, so the simulation can use it.
It serves `watch --exec`, the reopening of a failed store, the probes of a full disk, the search for a parent, a refused handover, and the retries of `mesh/copies`. Each keeps its own two numbers.
On six seeds of 21 nodes under two minutes of random faults, the simulation's trace was the same before and after.

| Stays apart | Why |
| --- | --- |
| The Go client's retries | Other programs import the client, so it imports nothing internal. To share one line it would have to export it. |
| A drop's patience with the writer | It is a time limit that grows without bound, and no wait. |

## Caches

`cache.Map` is a Go map that is emptied when it is full. It serves parsed HTTP heads, a crash log's frames, the candidates of `next`, the costly findings, and a reader's parts and joints.
A library such as otter or golang-lru would evict other entries, and so change which reads are slow. None was tried.

| Stays apart | Why |
| --- | --- |
| `query`'s step caches | Entries grow while they are kept. They are weighed in bytes, and a drop makes some stale. |
| `query`'s chains and groups | They are bounded by weight. A chain grows in place, and all of a group's subjects go in together. |
| `query`'s touched findings | It is four entries, found by a range and not by a key. |
| The index's blocks | Fixed slots, on the path of every lookup. |
| The log's dictionaries | Least recently used, and bounded by memory. |
| MCP's `recent`, and the mesh's `seen` | They are not caches: what they forget cannot be worked out again. So they keep two generations, and never lose the newest. |

## Why there is no `store/ingest`

The pipeline is nine files and 1,200 lines at the top of `store`. It has no clean seam:

- `admit.go` is methods of the writer, and uses its ledger, tally, index, log, pool and health. The writer in turn uses `plan` and `candidate` to release waiting blocks, and so does replay.
- Checking alone needs no writer, and looked like a package. But the checker and the writer work on the same `piece` and `candidate` in turn, so that nothing is copied.
  The checker fills in hints and parents; the writer fills in the seq, the source and the outcome, and says when the memory goes back. Most fields would be exported, and the package would hide nothing.
- To move the writer too would take checkpoints, drops and health with it, which is the store under another name.

## Words

Older entries of this journal use the words on the left.

| Was | Is |
| --- | --- |
| dossier | step cache |
| reckoning, reckon | evaluation, evaluate |
| fate | status |
| census | signer table |
| card | covering entry |
| birth | sort key |
| speaker | representative |
| moment | snapshot, of a store; timestamp, of a claim |
| twins | results that collide |
| heed | apply |
| shaken | affected |
| mere copy | cached copy |
| lone claim | under-replicated claim |

No string changed, so the index's tables are still called `cards` and `births`, and `verify` still speaks of cards.
A new name can hide another and still compile. So the type checker listed which declaration each of the module's 436,000 uses of a name refers to, before and after, and the lists were equal.
Other words of ours, such as roster, wave, keeper, stage and thinned, have not been changed.

## The mesh's durations rose from 101 to 133

This counts the constants of type `time.Duration` under `internal/mesh`, without tests. The aim was fewer, and it was missed.

| Packages | At 1a5a7f9 | Now |
| --- | --- | --- |
| `copies`, with those split from it | 16 | 20 |
| `repair` | 16 | 18 |
| `health` and `vitals` | 16 | 17 |
| `flow` | 7 | 15 |
| `mesh` itself | 9 | 11 |
| `clocks` | 10 | 10 |
| `coverage` and `volume` | 9 | 9 |
| `links`, `tree`, `spread`, `cuts`, `wire`, `protocol` | 18 | 20 |
| New: `packing`, `receipts`, `pace`, `loans` | 0 | 13 |

Topic: Structure
