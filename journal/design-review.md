# Reading the design as a newcomer

## The problem

The parts were written side by side and in a hurry, which tends to leave logic written twice, and code at the end of
whichever file needed it first. The review followed one claim from HTTP to a peer's disk, then read the Go packages, and ran a
search for repeated lines and one for unreachable functions. It did not read the page's scripts, the Python client, the wire
codec or the traffic generator. It changed no behaviour, and timed nothing.

## What held

The claim's way has no detour: seal, check, survey, admit, apply, and then the flush beside the second copy. There is one
door into the store, and the protocol is a state machine that hands out its store work as jobs. The one call back up, from the
store to the mesh under the store's lock, is what gives the tree the order of acceptance.

The guess was that the searches would find the twins and the losers of trade-offs. They found neither. Of 125 pairs of like
lines, nearly all were import lists, command declarations, or the types that the fault tests restate on purpose. The only
unreachable functions serve tests. The twins below were found by reading.

## What changed

| Found | Change | Commit |
| --- | --- | --- |
| The store's checking, replay, compaction, paging and failure each shared a file with another job | A file for each; the four stages of ingest are named in the package's comment | 17e902e, ec07e84 |
| A third of `api/publish.go` was the parsing of batches; a `folder` there folded lineages | Batches, imports, parameters and membership have files; two types renamed | 72469f9 |
| The client wrote its paging loop, its explain call and its test for a retry twice or more | Once each | 969979d |
| The warning of a partial view, and the cutting of records into calls, each stood in two tools | `View.Caveat` and `AddAllRecords` | f4f9d9a |
| The guard against recalled facts was spread over two files | One file | 7d442aa |
| `--stale` was declared in one function and looked up by name in the one beneath; shared flags lay in single commands' files | Handled where it is declared; `arguments.go`, `complete.go`, `text.go` | d4a1d63 |
| Four methods had no caller, and nine exported names no reader outside their package | Deleted, and made private | 2d5b0eb |
| Nothing held the fault tests to importing none of the product | A ban in `imports_test.go` | 980ccda |

## What was left

- **Admitting, releasing and replaying each switch on a block's missing parents.** They look alike, but each does something
  else with an orphan. One function would need a policy argument, and be harder to read than the three.
- **The API refuses a relay's own subject, and so does `claim`.** Only the request shows an empty field that was sent, and only
  the payload comes from a peer.
- **The load tool parses the feed by hand**, beside the client's parser, because it shares cores with the nodes that it times.
- **`reconcile.Memory` serves only tests.** The package's own tests use it and its private names, so a package for it would
  make a cycle.
- **"Record" and "view" each mean several things:** a log entry and a signed statement of membership; the store's reader, the
  membership's state and how much of the lab a node sees. Each has one meaning within a package, and some are public.
- **`load.Lab` belongs in `internal/cluster`**, since the demo imports the load tool for it alone, and `protocol/uplink.go` both
  finds an uplink and judges it. Those two packages were still being tuned.

## A second reading, for faults

Healing by offers and partners, vouching, overload, gathered publishes, merged waves and the faster ingest were also written
side by side. They were read against the five promises, and no breach was found. Nor did one show under the race detector,
in 60 more seeds of the simulation's fault tests at 40 nodes, or in 417,000 runs of the misbehaving peer's fuzzer. The searches
for repeated lines and unreachable functions found nothing to remove.

Three faults were of one kind: a small block that is a slice of a large buffer, kept by something that charges only the block.
An enrolled peer could arrange each. Each now copies the payload, and has a test that measures the heap.

| Kept by | The buffer | Before the fix |
| --- | --- | --- |
| The ring | A wave padded with a long set of members | 40 claims held 123 MB |
| The ring | What was read ahead in the pool's log, behind a released claim | 500 claims held 32 MB |
| A frame being made for a peer | What was read ahead in the log | 3,000 blocks held 146 MB |

The last fix raises the cost of reading a 700-byte block for a peer from about 0.6 to 0.8 µs. Its test passed at first without
the fix, because the tests' 8 KiB segments cut reading ahead short.

Left as they are, and known from reading alone: a flooding peer can keep a node's one pull or cause its 429s, which the
[threat model](../docs/threat-model.md#limits) now says; and a node does not log that the kernel refused it BBR.
