# Attachments

**The problem.** A second witness had no input to run. In a model's trial with 40 libFuzzer runs the inputs took 7 to 292 bytes, and a log 5 KB.

| Option | Verdict |
| --- | --- |
| A store of files beside the claims | Not built. It needs its own spreading, repair, expiry, backup and withholding. |
| A new field of the block | Not built. It would work only at level 3, and need its own rules for relays and withholding. |
| A `data:` URI with its hash, as evidence | Built. A URI may have 8 KiB, which holds 6,000 bytes and a name. Every rule of evidence applies, at any level, and ingest is unchanged. |

**Bytes are left out by the node**, in lists and explanations, so every reader is spared them. The first version knew an attachment by its URI and its hash.
A test then found the bytes under `shared_evidence`, which gives a URI apart from its hash. The short form has no comma: a valid data URI would decode, silently, to an empty input.

**The same input is no copy.** Runs decide counts, and an import's run comes from its log alone. The prototype proposed to inline a file only where the finding lacks its hash.
That was dropped: the second witness's file would vanish when the first was withheld or expired, and a retry could get another id.
MCP's guard still refuses an `observe` whose only evidence is the fetched file, since that shows no run.

**The reader checks, and the node does not.** A block from a peer is valid whatever its evidence says, so a reader must check anyway. A wrong hash is reported, and the other files are still written,
or one agent could hide a finding's inputs. A finding gives nothing of a claim that was retracted, voided or revoked.

**Names.** Only the last part is kept, with letters, digits, `.`, `-` and `_`, and no leading dot or dash. Files are made exclusively, so no link is followed and nothing is replaced.
On a clash the hash goes first. Naming every file by its hash would be simpler, but some targets go by a file's name.

**MCP takes paths**, since a model cannot copy bytes or a log faithfully. That gives the server a file system, and its model reads other agents' text. So it keeps to one folder, and to nothing hidden there.
`report` refuses JSON Lines, which would pass the guard against recalled facts.

**Larger files** came later: a model's stack overflow needed an input of over 8 KiB, and its import then published nothing. They go into a store that the operator already has, a folder or an HTTP server, so the mesh still carries none.
The node is the go-between. With a variable in each client, 4,000 agents would each need the store's mount or password, both clients would need both kinds of store, and no file would be searched for the lab's keys.
The price is that a node holds a file in memory while it checks it, which is why the limit is 32 MiB. A file is stored before its claim is published, so a failure leaves at worst a file that nothing names.

The whole command in ms, with random bytes. Each is the median of 5 in one run on crowded cores, with the folder in memory and the server on loopback:

| Store | Claims held | Attach 9 KB | Fetch it | Attach 32 MiB | Fetch it |
| --- | --- | --- | --- | --- | --- |
| Folder | 1,000 | 23 | 20 | 803 | 255 |
| Folder | 1.2 million | 23 | 16 | 771 | 316 |
| HTTP | 1,000 | 26 | 24 | 796 | 321 |

The first version searched a file for secrets as it does a claim's text, and took 7.8 s for 32 MiB, with a peak of 455 MiB. Without undoing escapes or normalising, it took 2.6 s.
The next read only the file's ASCII, and peaked at 205 MiB. It missed a token that is escaped or in base 64, so [there is one search again](../bugs/11419-secrets-that-the-search-missed.md).

**Not built.** An HTTP call that imports a log. Programs in other languages run `echomem import`.

Topic: Importers, agents and the page
