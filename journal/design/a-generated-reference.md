# A generated reference

The manual described each flag, field, metric and setting by hand, beside a description in the source. The two had drifted: the API's page lacked
the status's `far_horizon` and a policy's `total`, the table of feature levels ended at 2, and the comment on the `compress` setting described a log that it no longer compresses.

Now one test writes four pages from cobra's commands, the OpenAPI document, a node's `/metrics` and the tags of the settings' struct, and fails when they are stale.
What only the pages knew went into the help and the schema, where `--help` and generated clients show it too.

- **A test with `-update`, and no hidden command.** The commands live in package `main`, which only its tests can reach, and the program gains no code.
- **A real node gives the metrics.** The collector describes nothing until it is scraped. The node has a zone and gets one call first, since two metrics exist only then. Values and labels' values are left out, so the page is the same on every Linux machine.
- **Each entry stands once.** A flag or field with the same name, type and text as an earlier one becomes a link. Cobra's own generator was not tried: it writes a page for each command, and repeats every shared flag.
- **Lists, and not tables.** With tables the pages of commands and fields had 7,760 and 7,719 words by `wc -w`, and many tables had one row. With lists they had 6,677 and 5,857.
- **A wrong guess:** that the first flag of a name is the common one. `--authority` means something else in `cluster init`, so the most used is taken.

A setting's default is text in a tag, and nothing checks it against the constant. [Byte layouts](layouts-at-level-3.md) left the manual at the same time.

## Corner cases that left the manual

These are as of commit 6a06bd0d.

### The order of claims

Without `at`, an observation or derivation follows its origin's retractions in the finding, and a retraction follows all that it is to withdraw.
That holds for pending ones too, and a retraction whose parent the node lacks is taken to be in every finding.
Where its time is too early for that, the node raises its own time, and so the `CLOCK` of its id, with the block's `after`, and leaves `at` as it is. All attempts
with one `default_at` name one claim, however late one comes and whatever the agent has done since. So a node whose disk is empty or may be old gives 503, until it has caught up,
to what may be a retry of a claim that it lacks: a `default_at` that is from before it started or needs an `after`, a `run` with an `at` from before it started, and a resolve by `finding` with an `at`.
An explicit `at` passes only claims that are dated over 10 minutes ahead, so an observation dated before a retraction does not stand.
It also passes, by a microsecond, another origin's claim in the finding that has the same `run` and the same time.
A resolve follows nothing, since one dated ahead would hide a regression until then: read `open_count` to see whether it closed the finding.

Below feature level 3, a node heeds a `key` without signing it, and signs a `report` as the `run` of a second claim, where that cannot count by itself.

A conclusion ties the reports of its roots that are not voided or revoked, in the order of the digests of their runs and then of their reports. One whose key is its report comes after another with the same names, and counts apart from it towards the 256.

A node that holds a withdrawn claim with a request's `key` signs nothing, and answers with that claim. With no key, it does so if the request's `run` is that claim's `report`.
A copy with the very same `at` follows its original, if that has reached its node. If not, their hashes decide. In comparing evidence, a conclusion has the least of its roots' runs.
A block that cites a retraction or a resolve is accepted if that parent comes only later, and it is then a parent like any other.
A resolve by `finding` cites the first claim that the node accepted there, or for a retry the same as before.

### Waits and budgets

A claim that comes while two groups of others are being published waits up to 10 ms, to share one flush and one request for a second copy.
On a busy node, a few events may wait up to 160 ms, to go in one batch with the next.
A reply may take any time while it is read at 4 KB a second. TCP shows that progress in large steps, so the 30 s grow with what has been sent, to 194 s at most; a stream's do not.
A node keeps 8,192 connections, or a quarter of its limit on open files if that is fewer. Past that it closes the one that has
waited longest, of those that are not in a call with a valid token. If there is no other, that is the new one.
A request's line and headers may take 64 KiB. What they take past 8 KiB, with 128 bytes more for each line, comes out of 32 MiB that all callers share. Such a request gets 429 if that is used up, and its connection serves no other.

An agent gets more than its sure share while all together hold under twice the most that one may, or 156 MiB of publishes.
A body counts as it arrives. One of over 4 MiB that has been arriving for 30 s gets 429 if another needs the room.

Lists, explanations, lineages,
roots and comparisons wait their turn, and one agent's take at most half of the node's cores. So does the work of streams. On a busy node, both let new claims go first.
With over 300 streams open, each is sent its events less often: every 80 ms with 1,000.
A plain page of up to 100 findings on one subject does not wait.

When the store is larger than memory, new claims come first at the disk. Eight reads use it at once, and four of one agent's. While claims
are kept waiting, reads are also slowed, to no fewer than 100 a second. One that gets no turn in 200 ms is refused with 429.

An import's answers wait on disk until the request ends, and it is given up once they are 64 KiB over twice its size.
The event id of an empty store means the beginning, on any node. Once claims have expired, a few ids may give 410 after a rebuild of the index.

### Watching

`watch` outlasts restarts of its node. With `--state FILE` it also outlasts its own: started again, on any node, it reports only what rose or
fell meanwhile. A file belongs to one threshold, with or without `--open` and `--joined`, and to one running watch. After a move it first waits until 5 s have passed since its last
report, so that the new node has heard of that too. A finding that has expired is reported as fallen.

With `--joined` it keeps to the finding by which it reported a bug, even if an older one joins. If two bugs that it has reported prove to be one, the younger falls.

A node may lack claims or records that the watch has already reported on. The watch compares each state's `version` with that of its last report:

| The state | Is reported |
| --- | --- |
| Lacks nothing that the report rested on, or only what may have expired | At once. |
| Lacks something and has something new, as on the far side of a split | At once if it is a rise, which may thus be repeated after the heal. A fall waits. |
| Only lacks something | It waits. |

What waits is reported, if it still holds, once the node has what it lacked or covers the whole lab. A finding that expired and was found again while the watch was away falls and then rises.

`--from now` skips what stood when the watch first started, even if its node answers only later. What the node had not accepted by then is news, so a node that was down
may add a page, and loses none. A node with no record of that time, such as one that was still filling an empty disk, asks a peer. If none has one, nothing is skipped.

Topic: Structure
