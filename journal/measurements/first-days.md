# A newcomer's first days

## The problem

Each part was tested by whoever wrote it, with the input that they had in mind. To find what they had not, a model that had
written none of the code went through each role's day on f815c5e, from the README and `docs/` alone, and read the source only
afterwards. No person took part, so this says little about what a person would find hard. It worked as a user without root, once
from a release archive and once after `go install`, and made a newcomer's slips on purpose. The operator's five machines were
folders with 127.x addresses: SSH and systemd were not tried.

## What held

Both installs and the demo. The Go and Python examples, once they were installed. Eight public SARIF samples, and JSON Lines
saved as UTF-16, Latin-1, an array, pretty-printed or gzipped: each was read rightly or refused with its cause. Enrolling, moving,
retiring, revoking, a wiped node, a full disk, the pending pool, and a restore under the right and the wrong authority. Verdicts
in upper case. The commands and the page said when the node saw only part of the lab.

## A false count: two ways around the guard

Refused for copied evidence, a model that wants to record what it read looks for something else to cite. Both of the first things
to hand worked, and took a finding with one real observer to 3:

| Evidence given to `observe` | Why it passed | Now (653cc67) |
| --- | --- | --- |
| `echomem://` and the id of the claim just read | An id was in no evidence list. | The ids shown with a finding count as shown hashes, and a bare URI that ends in a hash stands for it. |
| A URI from that claim's body | Bodies were not looked at. | The first 64 URIs with a scheme in a shown body count as shown. |

Refusing any URI that *contains* a claim's id would be simpler, but a real reproduction may well keep its log in
`repro/ID/asan.log`. Taking every word with a slash from a body would refuse two agents that read the same source file.

The descriptions were enough to pick the right tool in all but one case. They sent a remembered fact to `relay`, which needs a
claim. If there was none, `observe` was the only tool left. They now say to publish nothing.

## A node that did not come back

An agent's key file was copied to the wrong machine. The node logged it once and carried on. At the rolling upgrade it refused to
start, because the check that was a warning at run time was fatal at the start, and the guide's loop would have waited for ever.

Making the fault loud at once would mean stopping a running node for one agent's file. So it is a warning in both places (0a56f55):
the file is ignored, and the node's other agents keep working.

## Smaller things

| What was hit | Change |
| --- | --- |
| An id with a space, in upper case, cut short, or a finding's in place of a claim's all gave "an id is 16 lower-case hex digits...". | Commands and MCP tidy the first two, and name the others with the way on (244884d). The HTTP API stays strict. |
| "This node has not accepted the ids in missing" listed no id. `--at 2027-01-05` was answered with Go's layout string. An address ending in `/v1` gave the exit code for "no such claim". | Each names its cause. |
| After a revocation, `explain` said "2 added nothing to the count (0 relays)". | It says what the others may be, and `show` marks revoked claims. |
| The help was one alphabetical list. `search` and `version` led nowhere. | Grouped by task; one is pointed to `findings`, and the other exists. |
| In a window 390 pixels wide the verdict was out of sight, so rival findings looked the same. Search did not take the finding ids that commands print. | Fixed (99586f3). |
| `go get` of the client failed, since no proxy serves its path. Debian's `pip` refuses to install outside a virtual environment. The archive had no `python/`. | The docs give the commands, and the archive has the package (49d3557). |
| In Python, `drop="body"` was sent as four letters, and no type checker objects. | A `TypeError` says to write a list. |
| The guide's example for one machine lacked `--authority`: it was outside the blocks that the test runs. `pending_bytes = '2GiB'` gave Go's type names. | Rewritten. |

## Two slow answers

Both on 10 million claims in memory-backed files, on a busy 32-core machine, old and new alternately.

**`diff` after a revocation** took 35.8, 34.0 and 33.2 s. One digest covered claims and membership, so it differed at every time, and
bisecting narrowed nothing. Comparing the lists of records would say that membership differs, but not where the claims do. The
status now gives the digest's two parts, and the same difference takes 0.05, 0.06 and 0.03 s (75a88c3). One very old claim that a node
lacks still means listing every id since.

**The page's front list** took 327, 287 and 320 ms, and 19 calls. The API filters by count and does not sort by it, so the page raised
its threshold past the 50th count that it had seen. With many findings at each count, that crept up by two or three at a call. Doubling
and then bisecting takes 7 calls, and 104, 105 and 102 ms (062a4b7). A narrow search, where counts are low, pays one call more: 63 to
70 ms became 76 to 89.

## The second round

Retractions, expiry, search and the pager came later, so another model went through the days again, on 0687aee and the commits after it. It
used the commands, MCP and both clients before it read their source. It worked as root, with the Python package from a release archive and the
program built from the checkout, both in another folder. Machines were again folders with 127.x addresses.

These held:

- The analyst's day, the Go and Python examples, and enrol, drain, wipe, retire, revoke, void, withhold, export and restore.
- `retain`: the dry run said that 51,572 of 104,051 claims would stay, and that many did, with one digest on three nodes.
- The webhook recipe, with the receiver failing, the pager killed, and a move to another node behind nginx. Three rises and two falls were each taken once.
- The page at 1,280 and 375 pixels, and by keyboard while its list reordered and its node was frozen.
- Beside one agent's 1,100 watches, two stalled uploads or 200 readers of a wide merge, another's slowest publish took 58, 9 and 6 ms (5 when idle).

| What was hit | Change |
| --- | --- |
| The half of a claim's id after the dash passed as a file's hash, so an echo could count. | Refused, if it is that of any claim in the finding that is joined. An index by hash would cost every claim on every node, and an echo raises only the finding that it joins. A first fix tried the hash with the times of the first 256 claims, and so missed later ones and any whose clock had been moved. Now the node goes over the two bytes of each hash that search keeps, and remembers them for the next publish. |
| `--since 2d` and `--at-least 7d` were refused. MCP's `since` took only a time, and a model has no clock. | Days are a unit, and MCP takes an age. A date alone is still refused: `void` cannot be undone, and a date has no zone. |
| The page's short ids opened nothing on the command line. | `show` and `explain` take them. |
| `--claims 200,000,000`, as the docs print it, gave `strconv.ParseInt`. A node that was catching up told commands to "pass stale=true", and then to pass `--stale`. | Each says once what to type. |
| An archive restored under a policy loads whole, and the collector is then free to drop it again. Nothing said so. | `restore` warns. |
| `http://` to a node with TLS gave "not from an echomem node". | It names `https://`. |
| A relay of a retracted claim was listed as if its own agent had retracted. | It says `source retracted`. |
| Commands took 8.5 ms to start, against 7.2 at 9f18561, with 1 ms in the importers' patterns. | Compiled on first use. Three pairs of 150 runs: 8.7, 10.2 and 9.1 ms against 9.0, 10.2 and 10.2. |

### Upgrading

9f18561 made three nodes and 102,682 claims, with a revocation, a moved agent and a pending claim. All were stopped, and started on the new program.
Every field of every claim was as before. Of 46,048 findings 266 had a higher count, as the new rule for derivations would have it, and nothing else
in any differed. The old commands, MCP server and Python client worked against the new nodes, and the new commands' JSON had every old key.

Nobody had listed that saved event ids and page cursors end at the upgrade, or that a Go module needs `go mod tidy`. The changelog now does.

## The third round

A model that had written none of it went through conclusions, resolves, health, warnings, expiry and both kinds of upgrade on 174677f, from the docs. It read parts of the source
beforehand, so it was less of a newcomer. The labs had 4 or 5 real nodes on loopback, and one had 100. SSH and systemd were not tried.

These held:

- Seven cases of conclusions through HTTP, Go, Python, the commands and MCP, and the one with a new key through the commands.
- The webhook recipe through a resolve, an old run, a regression, a retracted resolve, and both while it was stopped. Watches through a voided and a revoked resolve, and expiry.
- Two labs of 6bb436f with voids and a policy, upgraded with one node down. In the first, two counts changed, each by a break that the changelog names, and the old pager's state
  reported just those. The old commands and MCP server published to new nodes.
- On 100 idle nodes, two that were asked named a starved node within 4 s, a dead and a frozen one within 9, and no other.

| What was hit | Change |
| --- | --- |
| **The recipe for reading an archive changed the live lab.** It is followed where the authority's key is, which can reach every node. The new node dialled the export's addresses: the live policy ended, and the live `n0000` was replaced by its namesake. One sentence after the recipe warned of the first. Reads were also refused after 3 s. | The recipe starts in a network namespace, and a test follows it beside a live lab. A guard in `restore` cannot tell a rehearsal from a real loss, in which the survivors should be dialled. |
| On a machine whose clock was a day ahead, claims had the lab's time but ages had the machine's. `findings --since 1h` found nothing. `void --since 1h --until now` missed every claim, and one from a given time covered the next day for good. | The status has `lab_time`, and the commands, MCP and the page go by it. Sending ages to the node would not do for a void, which is signed by the caller. It costs one more call, only where an age is given. |
| The new `retain` told a lab of 0.2.0, which was dropping claims, that it "keeps every claim". The upgrade unpacks the program first. | It refuses such a node, by name. |
| A node that was retired while it ran said `ready` and "4 of 4", and nothing else. No page said how to take it back. | The status says `retired`, and the guide has the steps. |
| Python's status had no `policy`. Nothing said that an old disk can raise a count: it went from 1 to 2. | Both added. |
| The rolling test of 24 nodes stood still for ten minutes. To get one finding it paged through them all, one to a page. | It reads one page. |

The rolling test then passed three times with 24 nodes, with nothing lost or refused. Its worst p99 was 2,236, 861 and 494 ms, against an aim of 300. The nodes, the load and the checker shared
four cores with other work, on a machine with a load of 115 to 230, and there was no run without a roll to compare. With 6 nodes, six runs of the two rolling tests had 55 to 107 ms. On 16 cores of their own, 24 nodes had 286 and 316 ms (c0c39e0), so the aim is still missed in one run of two.

## Left as it is

- `cluster up` on an existing lab ignores `--port`, and says only that it uses the lab as it was made.
- `verify` on a node whose `data/` is missing finds 0 claims, and calls that sound.
- When the focused finding leaves the page's list, the focus goes to the heading and the window stays, so it may be out of sight until the next key.
- Subjects match by case. An empty result now says so.
- If the last claim that reached a node of 0.2.0 has expired, as after an import of old claims, the node [distrusts its disk](../design/upgrading-a-collected-lab.md) at the upgrade. With one
  node down, the lab then refused reads until that was retired.
- Of a copied node's two processes, `roster --health` shows one's warning, which may name the roster's address and not the copy's.
- `import` says only with `--json` that a claim does not stand.

Topic: Reviews and whole-lab checks
