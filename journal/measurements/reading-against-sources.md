# Reading the code against what it relies on

## The problem

Tests show that the code does what its authors expected of the disk, the libraries and the standards. They cannot show that the
expectation is right. So a model that wrote none of the code read it against those sources, and then looked for orders of events
that break a promise. Each fix below has a test that failed first, unless it says otherwise.

| Read | Against |
| --- | --- |
| `claim/sig` | curve25519-voi's `batch_verify.go` and its default options. |
| `claim`, the record file, the index's manifest | The limits in fxamacker/cbor's decoder. |
| `internal/identity`'s TLS | Where Go 1.26's `crypto/tls` calls `VerifyConnection`. |
| `internal/api`, `internal/node` | Where Go 1.26's `net/http/server.go` sets and clears deadlines. |
| The streams, in the server, Go and Python | WHATWG's steps for dispatching an event, as other implementations quote them. |
| `internal/mcpserver` | The tool wrapper and the stdio transport of the MCP Go SDK 1.8.0. |
| `internal/sarif` | The 2.1.0 schema, and the chapters on URIs, messages and addresses in OASIS's 2.2 draft, which carries 2.1.0's text forward. |
| `internal/{disk,blocklog,index,store}`, bundles, exports | The POSIX rules that `internal/disk` states, from memory, and btrfs's handling of a bad checksum. |

`internal/{lineage,reconcile,mesh}` were read against the promises alone.

## Wrong answers

| What the source says | What the code did | Fix |
| --- | --- | --- |
| `encoding/json` keeps the last of two equal names. | `import` put each line through a map to pin its time. `"kind":"relay",…,"kind":"observe"`, which a node refuses, arrived as an observation. | Such a line is sent as it is (a44a40c). |
| A SARIF address may be an index, or an offset from a parent. | Only `absoluteAddress` was read. Two results in one binary with one message became one finding, so two agents could corroborate what only one saw. | Addresses are worked out in full (2fb9fcc). |
| An address has no upper limit. | A kernel's address overflowed an `int64`, and the whole report was refused. | The same commit. |
| A consumer shall not drop `..` from a path, since it may follow a link. | It was dropped, and a test expected that. | It stays, and the test expects that (2fb9fcc). The price: `build/../a.c` and `a.c` are two findings. |

## Disks

| Fault | Fix |
| --- | --- |
| A batch that brought a parent and also an orphan, with no room for the orphan, never woke the parent's children. They stayed pending until some other claim was accepted. | The release is signalled before the orphans are written (3fb4f45). |
| A bad sector reads as `EIO`, and so does a flipped bit on btrfs. The index took that for a passing error: it was never rebuilt, and the scrubber stopped for good. | `EIO` from the index is damage (3fb4f45). |
| A power cut can keep a later page and lose an earlier one. The pool's log is read whole at each start, so `verify` called such a store damaged until the next compaction. The power-cut test showed it in about one run of five, once an added disk operation had moved its cuts. | A pool with a gap is rewritten on opening (fbda057). That test is unchanged. |
| Descendants of a damaged record that overflowed the pool were left out of a replay without a word. With no peer, restoring the ancestor did not bring them back. | They are counted in a warning that names the way back (f40f12f). Ignoring the budget would need no operator, but could take gigabytes on a full store, whose peers have the claims anyway. |
| The CBOR decoder stops at 131,072 items, and the encoder does not. A node that had saved more records could not start. 5,000 agents changing keys daily get there in 26 days. | The limit is lifted for that file (16ab327). |
| If `data/` existed already, nothing flushed its own name. | Opening does (3fb4f45). No test: the test file system makes every folder durable. |

Two options were weighed for `EIO` from the log. Passing over the page, as over a bad checksum, repairs with no operator; but if the
error was a passing one, it hides a claim that may have no other copy. We kept the other: the node cuts nothing and stays down. A test holds that.

## HTTP

`net/http` bounds neither connections nor replies. It also reads the rest of a request's body before it sends the reply's
headers, with no deadline unless one is set. So a caller with no token could hold connections for ever, and with them the
descriptors that the store needs.

Peak private memory of one node with `GOMAXPROCS=2`, on a shared 32-core machine that was very busy. Every run is shown. The
flood was a throwaway script; the first two rows ran for 5 s.

| Flood | Before, MiB | After, MiB | Cause, and fix |
| --- | --- | --- | --- |
| 32 callers, each 4 MiB of `{},` as evidence | 3,478, 3,209 | 158, 198 | A list was built before its length was judged. Tokens are counted first (b7fd3f3). |
| 300 callers ask for a large page at once | 1,749 | 236, 207, 310 | Reads were counted, not weighed. Few lists are built at a time, and large replies share 64 MiB (b7fd3f3). The test of the first came with the fix. |
| 4 callers, each 1,000 bodies of 64 KiB | 648, 680 | 421, 408, 479 | The store kept each decoded body beside its payload, and the collector doubles both. It drops the body (3fb4f45); only this flood shows it. |
| 19,000 idle connections | 377 | 137 | Past the limit, 5,000 in this run, the longest idle is closed (16c721d). Its test came with the fix. |

- **Wrong guess.** We took unread replies for the cause of the second row. With only the 64 MiB in place it peaked at 2,225 MiB: the
  kernel's buffers took most replies at once, and the memory was in pages still being built.
- A listener that stops accepting at the limit was rejected on paper, because idle callers would keep everyone out for two minutes.
- A watch held up to 256 findings of 64 KiB for each slow reader. A batch now ends at 64 KiB (3fb4f45).
- Every request now starts with deadlines (b7fd3f3). Heartbeats and the streams' write deadline were right, and now have tests on a simulated clock.

## Found sound

- **Signatures.** Single and batch checks are both cofactored, with the same rules for encodings. A failed batch is rechecked
  one by one, a key that is no point fails only its own entry, and `Reset` clears every flag.
- **TLS.** `VerifyConnection` runs before the peer has proved its key. All that it can do by then is store an enrolment that the authority
  signed, and a link is admitted only after the handshake. There are no tickets to resume with, and open links are rechecked on each change of records.
- **Streams.** An id with no data moves a reader's position and fires nothing, as the first event needs. Both clients move only at a blank line.
  They read just the spelling that a node writes (LF, a space after the colon). The page polls, and uses no stream.
- **MCP.** Refusals are tool errors, not protocol errors; results have both text and structured content; calls run side by side, and the guard's memory is locked.
- **Flushing.** A segment is flushed before the next is made, a folder before a manifest that names its files, the log before the index, and both logs
  before the pool is cut. A failed flush sticks, and the tail is written again on opening.
- **201 and `ready`.** A peer looks a claim up before it flushes, and records go before claims on every link. A pull counts only if it skipped
  nothing and its peer was ready as it began. Every input checks for a pause first.
- **Races.** The race detector found none in the store, index, log, mesh, API, identity, node or client. A new test cuts the power among
  concurrent writers and compactions; it and the other crash and damage tests passed 300 fresh seeds.

## Left as limits

- A flood of the largest batches still takes 2.5 to 3 times the 160 MiB budget, most of it the collector's headroom by our reckoning.
- An agent that sends a byte every 29 s keeps its share of that budget. Agents are trusted not to deny service.
- `verify`, run straight after a power cut, cannot tell a gap among unflushed writes from damage.
- A copy of `data/` that was put back and never synced is only as durable as the kernel has made it since.
- A pause is seen on the clocks. A virtual machine that resumes with both of them unmoved answers from old state until its next repair.

Topic: Reviews and whole-lab checks
