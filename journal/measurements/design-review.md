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
- **The load tool parsed the feed by hand**, beside the client's parser, because it shares cores with the nodes that it times. It [no longer does](../design/one-of-each.md).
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
[threat model](../../docs/guarantees.md#limits) now says; and a node does not log that the kernel refused it BBR.

## A third reading, after the mesh and the store were rebuilt

Watermarks, the split into parts, the vector verifier and expiry were again written side by side. This reading followed one
claim from HTTP to a peer's disk, read the store, its index, the mesh, the API and the verifier with its generator, and compared every
changed test with its released form. It did not read the page's scripts, the Python client, the sanitizers' reader or most
of `reconcile`. Each fault below was shown on three or five real nodes.

The guess was that the faults would be in the hand-written arithmetic, or in the readers that take no lock. None was found
there; the generator assumed two bounds that it did not prove, and now proves them (eb03b81). **Every fault lay where expiry
meets an older mechanism that took "all that I hold" to be a set that only grows.** Each part was right by its own tests.

| The meeting | What was seen | Fixed by |
| --- | --- | --- |
| `drain` and a peer's horizon | It exited 0 while a retraction older than the horizon was on no other disk. The lab then counted 3 for 2. | e1ad492 |
| `withhold` and expiry | Once the withheld claim had expired, a restart showed its body again, through another claim of its finding. | e1ad492 |
| Watermarks and a pull that leaves out old claims | After an absence longer than the horizon, a node counted 3 for 2 at 5 of 5 connected, for 2.5 s. | f97f64b |
| The same, for a finding that the policy pins | It counted 3 for 4 at 5 of 5, for the 14 s that it was watched. | 26b73a5 |
| `drain` and a finding that is live but not pinned | With `--keep-count 0` it exited 0, and the lab counted 1 for 2. | 26b73a5 |
| Both, with one witness on each side | The returning node had yet to pull the second witness, so it took its own for lone. The lab counted 1 for 2 at 3 of 3 for 6.3 s, and a drain that took 0.05 s lost the claim for good. | 1913f6e |
| The same, when the signer's watermark comes through a node that was away with it | Only the signer offers its old witness. The lab counted 1 for 2 at 5 of 5 for 3 s, until the other node had collected. | Offers for every node that was away |

Each early fix named the kinds of claim that had been seen to go missing, and the next fault was the next kind. 1913f6e
moved the judgement to the side that knows: the returning node offers its old witnesses, and the peer takes those whose
finding it holds. Its gap had been known, and thought to last an instant. It was the usual case, because a node that returns
always has more to fetch than its peers do. Every one of these trials gave the right answer after the fixes.

The last needs two nodes that were away together for longer than the lab keeps anything. Letting each offer every witness
would list most of a stale store to every peer that pulls. So the puller names the nodes that it has covered since its floor,
and is offered the witnesses of the others. Its test failed 3 times of 3 before, and passed 3 of 3 after.

The other rule that was proposed is shorter: give no watermark for a peer that was away across the horizon until it has
collected. It would have mended the counts but not `drain`, which does not wait for a collection. And after a restart of the
whole lab, every peer looks like such a one, though none collects until it is ready.

### Tests that went with their mechanism

Since the release 123 test files had changed, and 35 test names were gone. Most tested a mechanism that had been removed. But
some asserted a behaviour, and had been deleted with the helpers that they used. Reading could not tell which still held, so
they were ported to the new simulation and run.

| The released test | On the new mesh |
| --- | --- |
| A late root, majorities of each size, a wiped node's refill, one pause, a kill in catching up, imported claims | Passed, and are back (278c79f) |
| A root that reports gaps and never answers a comparison must not stop its children agreeing | Failed on 3 seeds of 3. Fixed in 9e79895 and ebb89a6, and back. |
| After a ragged cold start, the first claim spreads within 30 ms | 21 to 28 starts of 200 took longer. Fixed in 846a6cc, and back. |
| A root that withholds claims is bypassed, with a p99 of 500 ms | 1.2 s on one seed of three. The limit was first raised to 2 s; then the cause was fixed in f7f5b9e, and it is back. |
| A flapping link changes no uplink | 26 to 54 changes. This is the price of leaving a silent uplink within 600 ms, and was accepted. |

Next time, port a test before deleting the code under it. Four limits of new scenarios were also raised to fit an unlucky
seed, and were put back (e202337).

### Shape

The search for repeated lines gave 56 pairs, nearly all import lists or generated assembly, and the only unreachable functions
served tests. As before, what mattered was found by reading.

| Found | Change | Commit |
| --- | --- | --- |
| The mesh's state machine also looked after the node's disk | Package `volume` | f47698c |
| Own, shared and given evidence were one file; the tally's words were defined nowhere | A file each, and a glossary | 768b825 |
| `Store.Expire`, `Tip.Survivors` and `Pull.PeerLacks` had only tests as callers; two types were both `Swept` | Deleted or merged | e1ad492, 9e79895 |
| A publish had a second way round the router | Deleted | dab06a0 |
| The store's `log.go` also found and exported blocks | `blocks.go` | bd89b87 |
| Dropping, closing and setting the floor took the writer's and the checkpoints' locks from outside; `drop.go` had three jobs | Methods of those parts; `reclaim.go`, `running.go` | 35124aa |
| A block was packed for the wire in the store and in the mesh; a sleep that a context ends was written four times | `Block.Pack`, package `pause` | 35124aa |

Left as they are:

- **`Store` has over 80 methods.** The collection is the next part to take out.
- **There were three hash tables, three readers of event streams and two generators of claims.** They have since been [merged](../design/one-of-each.md).
- **Claims from before the horizon travel by five routes**: a peer's vouching, ancestors, retractions, what lasts, and offers.
  This is the least simple part of the design, and the first place to look for another fault.

Topic: Reviews and whole-lab checks
