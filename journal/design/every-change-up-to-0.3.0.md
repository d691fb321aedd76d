# Every change up to 0.3.0

The changelog had grown to 10,000 words, since each fix added a line, and the few steps that an operator must take were lost among them.
It now has only what users must do and what they gain. These are its full lists for the first three releases, as they stood.

## 0.3.0 (1a5a7f9)

### Breaks

| Counts | What to do |
| --- | --- |
| A conclusion stands only while it has a fresh root in each finding that it rests on. It used to outlive its roots, and only its least `run` was compared. Old findings may fall. | Expect `fell`. Observe again what was retracted by mistake, and conclude from that. |
| A conclusion with over 256 runs beneath it does not stand. | Conclude from fewer observations, and name others with `about`. |
| A derivation is its signer's own under any of the origin's keys. Old findings may rise. | Expect `watch` to report them. |
| A `void` also withdraws the retractions in its span, so what they withdrew may stand again. | Retract again whatever such a retraction rightly withdrew. |
| `nodes` counts one node for each origin: that of its first standing claim. It can fall where an agent has moved. | Nothing. |
| A finding's `cited` leaves out what a revoked key derived, and a revoked claim takes no credit in `own_evidence`. | Nothing. |
| `cve-` and `cwe-` go to upper case after any mark, such as a curly quote, and after Chinese or Japanese text. | Nothing. A finding that was signed with the lower case there is joined in that spelling. |
| An observation whose `run` and `at` equal those of another origin's claim in the finding gets an id one microsecond later. Its `at` stays. | Read ids from replies. |
| Findings come newest first by their oldest claim's time, not by when the node accepted them. | To learn of new findings, backdated ones too, use `watch` and not the first page. |

| Imports | What to do |
| --- | --- |
| A log's `run` and evidence come from each report, and a SARIF run without a GUID is named by its tool, times and results alone. A file that was imported with 0.2.0 counts again if another agent imports it now. | Upgrade all agents' `echomem` together. Do not import old files again, or pass the old claim's run with `--run`. |
| Some crashes have new subjects, and so new findings: those in Rust or Go; those whose stack has no symbols, a logger, an inlined library, a `_chk` function, a system library with no symbols or a free function in an anonymous namespace; aborts and leaks through the program's own helper; and `access-violation`, now `SEGV`. | `--dry-run` shows the new subject. To carry a finding over, have each agent retract its old claim and import its own log again. |
| So do some SARIF results: advisories other than CVEs, Semgrep's rules, and paths below a `uriBaseId` that is a path. | The same. Update searches and watches that name them. |
| `import` publishes Go's and Rust's panics, caught ones too. It exits with 1 for a report that it cannot name, where it passed over some; the rest is still published. | A script that tolerates this should read `errors` from `--json`. |
| Imported SARIF results have other subjects if the project has a port, `localhost/` or a submodule, the tool's name has a version, the result has both a fingerprint and a logical location, or its URL has an odd parameter. | The same. Change any `--prefix` that names a port. |
| A report or log has another `run` than before, and a finding in several runs of one report has one. | Do not import a file that another agent imported before the upgrade: it would count again. |
| A relative `--root` is no longer cut from relative locations. | If you scanned `png` from the folder above, give `--rebase png=`. |
| With `--run`, each result that counts is observed twice: under that name, and under the file's own run. | Expect up to twice the claims. Import a file before you pass it on. |
| `import` refuses a `--project` address that it cannot read, a report with `runs` or `results` twice, and a line of UBSan that the program's output may have run into. | Leave the password out of the address, join the lists, or set `UBSAN_OPTIONS=print_stacktrace=1`. |
| Imported crashes in C++ have other subjects: a namespace is given once, as in `peek < png::load`, anonymous namespaces and local classes are left out, and a lambda is `operator()`. So do crashes in paths with spaces, in your own `sysdeps` or `read`, in Objective-C, in an installed library's headers, and out of memory. | New imports start new findings. To carry a count over, have each agent import its log again. |
| `import` skips a result as `withdrawn` if you imported it under that run before, and that claim was retracted or voided. | If you ran the tool again, give a new `--run`. |
| A crash that a log reports several times is observed under each report's run, up to 256. | Expect more claims. Counts do not rise by them. |
| A segment of a URL's path that does not read as words and numbers becomes `***` and a short hash, in subjects too. That changes about one ordinary name in a hundred. | Such results start new findings. Change any token that you imported before. |
| `import` refuses a leak without the `ERROR:` line above it. | Keep the whole log. |
| `import` dates all its claims by its start, for up to an hour, unless they come from a pipe or give their own time. | Nothing, unless a program reads `at` as the time of sending. |
| More crashes have new subjects: those in a program's own `impl` of a standard trait or its own `std::hash`, deep in a Go package, a fetched or vendored module or crate, or in an inlined Go closure. So has a result at a webhook's address. | New imports start new findings. To carry a count over, have each agent import its log again. |
| `import` waits for a node that is refilling, however long that takes. | Give it a time limit of your own, if you need one. |
| Crashes in a shared library with no line numbers, in a crate from git or with no debug data, or in a recursion through a library or a dependency's own goroutine have new subjects, which name the program's callers too. Subjects also change for gcc's conversions to integers, and for a URL with a secret and escaped slashes or no scheme. | New imports start new findings. Do not import an old log again: it would count there. |
| `import` refuses a leak whose stack ends inside a library, and a Rust panic with no stack at a line of a fetched crate. | Run with `ASAN_OPTIONS=fast_unwind_on_malloc=0:malloc_context_size=100`, or `RUST_BACKTRACE=1`. |
| A JSON line with a `run` and no time is skipped as `withdrawn` if your claim under that run was, even if you have corrected it. | Give a new `run`, or an `at`. |
| A C++ crash may be published under the subject that another compiler's log gave it, or with its class, which `--dry-run` does not show. | Take the finding from `import --json`. |

| Expiry | What to do |
| --- | --- |
| A policy waits `--grace` before it drops anything, and a drop waits as long for an absent node. That is 1h, also for a policy that 0.2.0 signed. A full disk does not wait, but the other nodes can undo its drop until then. | Set another wait with `retain --grace`. |
| `retain` keeps the present value of a flag that is not given, where it took the default. So does `GET /v1/preview/retain`. | Give each flag that you mean to reset. |
| `retain` needs `--yes` through a node that reaches half of the lab or less. | Use a node on the larger side, or add `--yes`. |
| `retain` refuses a policy that would drop over a tenth of what the present one keeps. | Read its figures, and add `--yes`. |
| The horizon can go back to none: after `retain --all`, a looser policy, or a clock that is put right. Expired ids then read 404, not 410. | Do not assume that it only rises. |
| A busy lab drops when a quarter of its claims are due, not a tenth, and keeps every conclusion and every claim with a `run` of a finding that stays. | Plan a disk for 1.6 times the kept claims, not 1.4. |
| `watch` sends `fell` for a finding that expires. A watch that is resumed across a drop gets 410. | Handle both, as `watch --state` does. |
| A lab that has ever loosened its policy has no horizon for one grace after the upgrade. | Nothing. Expired ids read 404 meanwhile. |
| While a node is down and not retired, each move of the horizon waits a grace for it. | Retire machines that are gone for good. |
| A node that is `catching_up` gives 503 for a claim whose missing parent is older than `--at-least`, where it gave 202. | Retry, as the clients do, or publish through a node that is ready. |
| A request from before a policy was loosened gets 410 if it is not held, and would have to follow a later claim of its agent. | Publish it anew, if it still holds. |
| A node refuses reads while it undoes a drop, and `drain` while it keeps claims for an undo. | Use another node, or wait for the grace to end. |
| A node that a forced drop has itself filled takes no claims until the grace ends. | Give it room, or the same `retain` command again. |

| Programs and operators | What to do |
| --- | --- |
| A stream's event id from before the upgrade may be a 410, and a page's cursor a 422. | Start afresh, as `watch --state` does. A reader of the feed fills the gap from `GET /v1/claims?since=`. |
| At feature level 2, lists and feeds also show the kind `resolve`. | Pass over kinds that you do not know. |
| Blocks have versions 3 to 5. With `after`, an id's clock is later than the claim's `at`. | Update programs that decode blocks. |
| When the lab is behind, a publish may wait for up to 6 s before it is taken or gets 429. | Allow for that in a time-out of your own. |
| A node that was killed, and starts on another machine or address while its old address is silent, is not counted in `connected`. | Start it with `serve --moved`: see Move a node. |
| The claims of a batch reach the feed in the order given, parents first, and not by id. | Sort them, if you relied on that. |
| On a store that is larger than memory, reads yield the disk to new claims, and get 429 when it has no room for them. | Retry, as the clients do. |
| The Go client's structs have more fields. | Name the fields in literals. |
| Old programs cannot read the new records, so their commands that take `--authority` fail. | Use the new `echomem` for those. |
| With three hosts or more, a node whose clock is over 5 s from the lab's time dates claims, and judges `at`, by the lab's time. | Mend the clock, of which `status` warns. |
| `POST /v1/blocks` gives 422 for a body that is mostly lines too short to be blocks, and 507 if its answers would take a quarter of the free disk. | On a nearly full disk, send an export in pieces, as `restore` does. |
| `echomem mcp` takes JSON-RPC batches only under revision 2025-03-26, which has them. | Send one message to a line. |
| SIGHUP reloads the API's certificate, and no longer ends a node. | Use SIGTERM. |
| An observation that must follow its agent's retraction, or a retraction its observation, keeps its `at`. Only the clock of its id is raised. | Order an agent's claims by id, not by `at`. |
| A query parameter with an empty value, other than `after`, is a 422, and so is a blank `prefix` or `q`. `findings`, `claims` and `watch` refuse an empty filter or argument. | Leave the filter out. |
| An explanation's `uncounted` also lists origins whose derivations are `borrowed`, and `rivals` and `similar` hold up to 1,000, not 100. | Pass `limit` for shorter lists. |
| `after` gets a 422 for pending claims once the node has restarted, and for `sort=count` if it is from before the upgrade, or expiry has made the order unknowable. | Start the list again. |
| Cursors are 17 characters longer, and one whose place has expired gets a 422 after a restart. | Start the list again. |
| A watch gets a 410 if it missed both claims and a void or revocation, and the node has restarted since. | Start afresh, as after any 410. |
| `ECHOMEM_REPORT` also names the state file, so that two pagers never share a key. | Treat it as opaque. A report that was under way at the upgrade keeps its old key. |
| Go's `PublishBatch` refuses an item that is not UTF-8 alone, and publishes the rest. Python's `publish_batch` does so for a NaN. | Check each result, as for any other bad item. |
| `pending purge` and `PurgePending` are not retried. After a lost reply the command exits with 3. | Run it again. |
| A command whose text output cannot be written exits with 1. | Nothing; what it published stands. |
| Completion offers only subjects and verdicts of letters, digits and `-_./:+@`, so none with a space. | List the others with `echomem findings --prefix`. If you saved the script for fish, make it again. |
| A request with over 8 KiB of line and headers closes its connection, and gets 429 once such requests hold 32 MiB. | Send shorter headers, or retry. |
| All agents of a node share 156 MiB for publishes in flight, so two very large batches at once may get 429. | Retry after `Retry-After`, as the clients do. |
| A batch of over 4 MiB is stored as fast as the lab keeps up, which may take 40 s. | Give such a call 45 s or more, or send smaller batches. |
| In MCP's `structuredContent`, an invisible character in agents' text is spelt out, as in `\u202e`. | For the exact text, decode the JSON in the result's second text block. |

| Nodes, keys and backups | What to do |
| --- | --- |
| `drain` fails when no other node could hold the claims, as in a lab of one. The API then answers `no_holder`. | Use `export` for a lab's last node. |
| A drained node is no other's second copy or holder, until its `data/` is wiped or it is rekeyed. With no other host up, its peers' publishes get 202. | To keep a node that you have drained, remove `data/drained` from its folder and restart it. |
| `enrol node --replace` refuses a list that has a revoked agent, unless that agent's node is revoked too. | Take the name off the list. To bring it back, run `enrol agent` afterwards. |
| `enrol node` refuses a retired node's name. | Choose another, or add `--replace`, which ends the old disk's right to hand over. |
| After `enrol node --replace` the node stays on the roster, and its old process refuses every token, also of agents that were not rekeyed. | Copy the new bundle over its folder, keep `data/`, and restart it. |
| A node whose folder has been copied or moved to another file system counts as an old disk at its first start there. | Move one node at a time, or start all of them. |
| `verify` no longer repairs anything. It fails for a folder with no `data/`, and for an agent's key that cannot be used. | Start the node to repair it. With a lost index, give `verify` room in `TMPDIR`. |
| A node that has lost records, and knows of no peer, refuses to start. | Copy `records/` from another node, or start once with `--assume-ready`. |
| `export`, `restore` and the Go client's `Export` and `Import` fail unless the reply has as many lines as its new header `Echomem-Lines` says. A node of 0.2.0 does not send it. | Export from a node with the program of its own release. Let that header through any proxy. |
| The guide's `archive`, `send_program`, `install_node` and `send_agent` could replace a good file by a cut one, and report success. | Copy them again from the guide, with `send`, and run them in bash. Check that your last backup restores. |
| `enrol agent --replace` and `enrol node --replace` keep a read-only agent read-only. | Add `--read-only=false` to let it publish. |
| A revocation also covers a later enrolment whose signer had not seen it. | Enrol a revoked name again with this release, through a node that has the revocation. |
| In a lab that is founded again, an agent that the export has revoked or read-only is so again after `restore`. | `enrol agent` brings it back on purpose. Restore with another agent's token. |
| `restore` refuses an export that would end the new lab's own keys, and fails if claims expire while it loads one of over 16 MiB. | Found the lab after the export was made. End a policy with `retain --all` before restoring. |
| `POST /v1/records` stops at the 64th record that fails its check. | Send the good ones by themselves. |
| A name that `settings.toml` sets twice, in different letter case, stops the node from starting. | Delete one of the two. |
| On a node whose disk has lost claims that no peer has sent back, `export` and the Go client's `Export` fail. | Export through another node, or restore the last export. If that does not bring them back, start the node once with `--assume-ready`. `--stale` exports what is left. |
| `export FILE` fails once if FILE has claims that the node lacks, is damaged, or is no export. The new export is then `FILE.after-TIME`. The next one takes the place, and keeps the old as `FILE.kept-TIME`. A looser policy can cause that too, as can the upgrade of a lab whose policy was ever loosened. | Restore the old file if claims were lost, and delete the dated files when you have looked. Copy the guide's `archive` again: it calls `echomem covers --replace NEW OLD`. |
| A retired node answers publishes and imports with 403, unless every node of the lab is retired. | Move its agents first, with `enrol agent --replace`. Rekey a node that was retired by mistake. |
| The bundle for a name that the lab knows has `first-settings.toml` in place of `settings.toml`. A folder that it is copied over keeps its own settings, `peer` included. | To change such a bundle's settings before its first start, edit that file. |
| After a reboot or a power cut, a node needs a majority and one more machine before it answers reads: 3 of 3, 4 of 5, or 402 of 800. A lab on one or two hosts needs all its nodes. | In a small lab, start or retire a dead machine before you reboot another. |
| Reads are refused for 30 s at the first start of a lab that was made over 10 minutes before, after a reboot of a lab's only machine, and after all of its folders were moved. A lone node gives 202 meanwhile. | Wait for `/healthz`, as the guide's `wait_ready` does. |
| Until a node with an empty, old or rebooted disk has caught up, it gives 503 to a `default_at` from before it started. | Retry, as the clients do. |
| It also gives 503 to a resolve with both `finding` and `at`. | The same. |
| The copies of a pending claim last on each node that a drain gave them to, and under a policy on a second node too. | Purge all its holders together. |
| A new node gives 503 to publishes and imports until it has reached a node of the lab. | Retry, as the clients do. |
| Retiring the last nodes that had caught up does not make a new node ready. | If they are gone for good, start it once with `--assume-ready`. |

### Added

- `resolve` says that a finding is dealt with. With `open_count` and `--open`, a bug that comes back pages again.
- `about` names claims that a claim concerns but does not rest on. `stands`, `why` and `withdrawn_by` say whether a claim counts, and why not.
- `import` reads libFuzzer, ThreadSanitizer, MemorySanitizer, and Go's and Rust's panics. It takes several files, and `--json` lists each claim's id.
- Under a policy, all connected nodes have one horizon and equal digests. `retain` shows the policy, and its dry run says when the disk will fill.
- Each node's health from any other: `roster --health` and `retire --unreachable`.
- Warnings, each with an alert, of a wrong clock, a copied node, silent addresses, a peer of another version and an expiring certificate.
- Feature levels, with `upgrade status` and `upgrade finalize`. A later release can go back until it is finalized.
- Claims spread along two trees, and either of two nodes can hold a second copy, so one slow or dead machine does not hold up the rest. On a busy lab a typical 201 takes a few milliseconds longer, and a claim up to 25 ms longer to spread (50 on over 111 nodes). A lab that is far past its capacity often stores less than it did, but its delay stays within seconds. The status has `second_uplink`.
- Refills, restores, rebuilds and `verify` use every core, and reads of a large store cost less: see performance.
- The status has `lab_time` and `retired`. Ages such as `--since 1h` go by the lab's time.
- With AVX2, a lab of up to 640 agents checks signatures faster, for up to 7.5 MiB a node.
- `compare` says when a claim only repeats a run (`copied`), and the dry run of a void or revocation how many findings would rise (`raised`).
- A renewed certificate is taken without a restart. The setting `compress` compresses the log, and what a node pulls. `echomem_request_seconds` times each call.

### Fixed

- A finding that reaches `--keep-count` through a retraction in another finding is kept. A disk that a drop fills, or that is full for a moment, does not end the grace, and a longer `--grace` lengthens it. A full node's 507 names the remedy.
- `export FILE` and the guide's `archive` destroy no backup that holds claims which the new one lacks and which did not expire: after every disk is lost, on a new machine, or in a lab that is founded again.
- A statement that is withheld while pending stays hidden after its claim expires. A batch item that had followed a refused one keeps its id when it is sent again. A cursor from before a rebuild skips no claims.
- A pending claim's second copy outlasts the horizon while its node is away or retired.
- A kill during a refill does not leave `export` refused. A node that was down, or not yet installed, while its peers were rekeyed does not take itself for the whole lab. A name with a new key stays a member until it runs or is retired, in a restored lab too.
- `watch --from now` knows what stood at its first start, though witnesses, their roots or a resolve are retracted while its node is down.
- A piped log undoes no retraction or resolve that came while it was open, and does not count again beside an agent that imported the growing file.
- Different crashes in one library are different findings, unless it is a C or C++ library with debug data. One file that several agents import under one `--run` counts once when the first retracts.
- MCP's `explain` and `compare` say that a claim is pending.
- The Python client sends an upload in pieces, so that a slow one has longer. It hears a refusal that ends one, and says of each part of an explanation whether it is `partial`.
- Undoing a policy deletes nothing that it wants back, however full the disk. An `export` does not replace a backup after every disk has lost its claims.
- A pending claim keeps two lasting copies past the horizon and through any drain. A purge does not lose stored claims that wait for a damaged ancestor.
- An agent's claims follow its own pending ones, and a late retry on a node that is refilling makes no second claim. A mistyped parent dates no other claim of its batch.
- Founders that return with old records listen for the lab before they answer, and one image of a machine with several nodes makes no majority.
- A lab that is all retired and rekeyed does not wait for machines that left long ago. Duplicate nodes, and a node that cannot dial, can be drained.
- A publish gets its second copy beside a peer that was slow and is now silent.
- A starved node that is a drop behind catches up sooner. Long headers do not take a node past 1 GiB, and one agent's batches do not keep the others' out.
- The pager tells the two sides of a split apart, and holds back no fall after a policy is loosened. MCP spells out backspace, form feed and return.
- Crashes in two C++ functions that clang names apart are two findings. A log with any prefix on its lines is a copy.
- What comes through a pipe is dated as it comes, and piped lines are published while the pipe is open. Rust's stack overflow gives a warning.
- Each step of the operations guide can be run again.
- `drain` exits 0 only when nodes that are staying have everything, and names them. It used to succeed with no holder, or with holders that were being drained too.
- A drained node stays so through a repair or a restart, and is never a new claim's second copy. `one_copy_claims` rises when the only other holder is retired.
- An old pending claim that was handed over gets a lasting second copy again, and so does a large one over a slow link. A reinstalled node asks newer nodes for its own too.
- The parents of pending claims outlast a restart under a policy, however many are awaited. A node that is cut off promises nothing on a parent that may have expired.
- One full disk no longer ends the grace for the whole lab: the others keep what they drop until it is over. In a lab of one, `export` fails while claims are lost.
- An agent that is moved in a split does not escape its revocation.
- A backlog crosses a link that only one end can open, and claims are not held up by two frozen roots.
- A `retain` that has missed a `retain --all` resets no flag. Nodes that a drop left behind bring no expired claims back. With `compress`, a policy frees a full disk.
- Rekeying keeps a node's settings, and works for any number of nodes at once. A revoked node learns of that and refuses its tokens.
- A node whose machine was rolled back to an image makes no majority. One that starts on the small side of a new split refuses reads.
- A retry is the same claim on a machine with a wrong clock, and after a refill.
- Findings come in one order on all nodes, `sort=count` no longer gives 503 for good, and `q` takes the first 4 digits of an id.
- Watches and publishes keep up on findings with very many runs or relays.
- Relays, lists, watches and batches within an agent's shares no longer take a node past 1 GiB. A body that trickles in keeps no other's batch out.
- Agents that import one folder at once count once, and so does a SARIF file with or without `--suppressed`. A receipt names the agent's own report before a copy.
- The pager puts a finding's states in order by their new `version`, so a move loses no rise and repeats no fall. It reports a finding that expired and returned while it was stopped.
- MCP's guard takes no deriver for the author of a log, and knows what it showed of a claim that has since been withheld.
- A pending claim keeps its second copy: one that is lost with its holder is made again, a damaged or wiped node fetches its own back, and one that is published again outlasts the horizon.
- After damage, claims that found no room in the pool come back with their ancestor, and `drain` waits for them.
- A full pool no longer fills the others after a crash, nor keeps an idle lab sending.
- `drain` and second copies get past a narrow link, a peer that cannot be dialled and one that is refilling. One agent's pending claims delay no other's publishes.
- A lab whose nodes have all been retired goes on trading claims, and gives no 201 for one copy.
- A replaced node is told, and says what to do. Nodes that are all rekeyed at once meet again, and a machine that is installed after the founders have gone still joins.
- An export that is cut short fails and leaves the last file, behind a proxy too, and so does the guide's `archive`.
- A token that is replaced or revoked stops at once in the publishes, reads, exports and imports that it has under way.
- A restore no longer loses witnesses to expiry when it stalls, evicts the founder that takes it, or revives a revoked agent. `enrol node --replace` works after it.
- `revoke`, `void`, `withhold`, `enrol` and `retire` warn when their node reaches only part of the lab.
- Rekeying a node no longer gives its revoked agents working tokens.
- A caller with no token cannot take all of a node's connections, badly signed records do not hold a node up, and the peer port shows an outsider no record.
- A claim that holds the operator's token is refused, and an `operator.token` of several lines works.
- `cluster init` refuses founders whose ports collide. A stalled batch is dropped after 30 s. An unknown path gets a problem document.
- A node with a full disk takes claims again after a collection, even if the room that it needs lies in its index.
- A node notices a lost or shortened log file, damage to its newest claims or its pool, a recent snapshot and lost records, and catches up before it counts or answers.
- `verify` never changes a store, finds the same loss each time, and takes no torn write for damage. Deleting `lock` no longer frees a running node's folder.
- A node's keys, settings and records are flushed at each start, so a power cut after an install or a move leaves them whole.
- A node with a full disk heeds a rekeying and a withholding at once.
- The background search for damage covers the pending pool, and outlasts other errors.
- The pending pool is compacted a file at a time, so it no longer fills a disk or leaks files. A purge on a full disk frees the room, or changes nothing.
- A rebuild of the index on a full disk waits for room, and no longer holds the rest in memory.
- Two witnesses survive a split that is shorter than `--at-least` and the grace together, and a node that comes back keeps the parents that pending claims wait for.
- A publish that cites a claim just as it expires gets 410, or 503 on a node that is behind. It was pending for ever.
- All attempts of a publish name one claim, however late one comes. A failed command advises `--default-at`, and Python's `Request` has `default_at`. `import` no longer publishes a batch twice after a long 429.
- A publish's reply claims no coverage that lapsed while it waited.
- Nodes with one digest name the same witnesses and give the same explanations. An explanation reads all of a claim's roots and all of a subject's findings, and names those who only borrowed.
- What a revoked key signed moves no number, and an agent that moves to another machine does not raise `nodes`.
- Paging by count lists each finding once, and the pending list no longer ends early after a restart.
- A resumed watch gives the events that an open one got, with the times and evidence of their own moment, and marks each one that was overtaken.
- A feed that expiry overtakes, and a watch whose drop a crash undid, end with a 410 in place of a silent gap or false rises.
- An empty filter no longer lists everything, `prefix` keeps its letter case, `like` folds every letter, and `agents` says how little it has seen since a restart.
- Tab completion cannot put another agent's command on your line or run it, in bash, zsh or fish.
- Variation selectors, fillers and joiners are printed as escapes, by the commands and by MCP.
- A token with an invisible character in it is refused like any other.
- `import` keeps out passwords in `--project` and in URLs, more secrets in messages, and a program's own output. If you imported such files before, change those secrets: a subject cannot be withheld.
- A report counts once with several runs in it, after a CI step has added to it, and when its author gave `--run`.
- gcc and clang name a crash alike. Different crashes stay apart in paths with spaces, in folders and functions named like the C library's, in Objective-C and in library headers. Mixed reports of two processes are refused.
- SARIF findings meet across ports, submodules and versions of a tool, and equal code in two places stays apart.
- One odd value or line no longer refuses a whole file or batch, a log may start with JSON, a throttled import says so, and a report fits the stated memory.
- Importing a file again brings back nothing that was retracted or voided.
- A crash that comes back in a growing log reopens its finding, and a part of a log counts as a copy.
- `import` masks a token in a URL's path.
- Go's panics are read alike among other output and under a prefix, and none is skipped in silence. Panics in optimised Rust, and in Go packages with a dot, stay apart.
- The pager reports no false fall or rise after a move, in a split, behind a proxy or after a backdated resolve. `--from now` pages what rises while its node is down, and a move is quick however many findings it knows.
- A quiet watch outlasts its node's restart under a policy, and a finding that expires and returns is reported.
- MCP's guard knows evidence that is beneath any derivation, cut short or withheld, and checks a repeated `observe` too.
- A repeated MCP call is a new claim once the first has been undone or has expired, so `retract` always withdraws. Every copier is told that it does not count.
- MCP answers batches that hold notifications, refuses ids that it cannot give back, and says "catching up" only when that is so.
- A long list gives the least coverage of its pages, a failed import counts what it published, and a purge never says 0 for a lost reply.
- The Go client ends a call to a frozen node, and leaves a dead HTTP/2 connection. A Python stream works in a forked child.
- Both clients retry replies that were cut anywhere, and obey `Retry-After` as a date. A node that goes away during an export gives exit 3.
- A large claim crosses a slow link. Its node used to fetch it again and again, and refuse reads for good.
- A node's second change of address within 2 s is learned within seconds.
- Agents that concluded from one crash log could each count. So could a log with a CI's timestamps, or a copy of a run after a drop and a void.
- Different crashes became one finding through a runtime's or a logger's frames, and one crash split on offsets and compilers' suffixes.
- After a claim dated in the future, an agent's observations could fail to count, or escape a void.
- A time daemon's slew of one clock could make the lab refuse most publishes for minutes.
- A peer of another version was logged as misbehaving. It is now named in `warnings`.
- A slewed clock, or a copy of a node's folder that runs beside its original, could make an answer claim to cover more than it did.
- A clock that was fast for seconds could expire young claims and refuse publishes for good.
- Under a policy, counts could differ at full `connected`, two witnesses on two sides of a split could both expire, and an export could lack claims.
- `drain` lost an old pending claim, and a pending claim could lose its parent to a drop.
- A drop held up reads for a time that grew with the store, frequent imports put it off for ever, and the index grew under a policy.
- In a heal, publishes could get 429 throughout, and slow nodes could refuse reads near its end. Reads of a large store could starve its intake.
- A node whose disk filled while it had no claim to write could not take a policy, and stayed full.
- The guide's recipe for reading an archive could end the live lab's policy, and replace one of its nodes.
- A stalled disk, or a claim that expired while it was being sent, could make a node avoid honest peers for a minute.
- A flush that failed at a start was passed over.
- `explain` of a finding with millions of pieces of evidence could exhaust a node's memory, and bad lines in an import could fill its disk.
- A reader that was slow but steady was cut off after 30 s. The Go client could wait for ever on a frozen node.
- The page could show a withheld body after Back, or in a hidden tab.
- `EchomemSplit` fired for one dead node, and the alert for a full pool looked for 429, not 507.

## 0.2.0 (6bb436f)

A lab of 0.1.0 stops once to upgrade, by the steps above. The index takes 75 MB more for each million claims. Upgrade the nodes before the
clients, which send a field that 0.1.0 refuses.

### Breaks

| What changes | What to do |
| --- | --- |
| A node that covers under 45% of the lab refuses reads with 503, where it gave old counts. So does one that a full or read-only disk has left behind. | Retry, or ask for what it holds with `stale=true` (`--stale`). |
| `connected` counts the nodes whose claims this one has, not those in its tree. It is lower during a heal. | Nothing, unless you alert on it: use the new rules. |
| A stream's saved event id is a 410 after the upgrade, and a saved page cursor a 422. | Start afresh. A reader of the feed fills the gap from `GET /v1/claims?since=`. |
| The Go client needs Go 1.26.8, and `Threshold` and `FindingQuery` have more fields. The Python package builds with setuptools. | Run `go mod tidy`, and name the fields in literals. Clients says how to install with no index. |
| A lab's very first start waits for all of its founders. | Start them all; the status names those that are missing. |
| A node with `--no-tree` may refuse reads. | Pass `stale=true`. |
| A derivation whose roots are all its signer's own adds to its finding's `count`. Such findings counted 0. | Expect `watch` to report old findings that now reach your threshold. |
| Lists and feeds also show claims of the kind `retract`, and a count can fall without a revocation. | Accept the new kind, and handle `fell`. |
| An observation whose only evidence is ids of this memory, their hashes or links to them is a 422. | Publish a `relay` of that claim. |
| A claim whose text holds a token of the node's agents is a 422. | Leave the token out. |
| Subjects and verdicts lose invisible characters, Unicode hyphens and spaces become ASCII, and `cve-` and `cwe-` become upper case. Such a request has a new id, and a new finding. | Filters find both spellings. To join a finding in its old spelling, give `finding: ID`. |
| SARIF subjects name the project, results have the verdict `reported`, and one report counts once. A report that names no project or root is refused. | Pass `--project` and `--root`. Import current reports again, since old findings do not merge with the new. An agent that ran a tool itself and got the same bytes passes `--run`. |
| A withheld claim's block, and so a whole export, needs the operator's token. | Once you withhold anything, give `export` the node's folder with `--dir`. |
| An agent that publishes over 256 KiB a second, after a burst of 2 GiB, gets 429. | Raise `agent_bytes_per_second` or `agent_burst_bytes`. |
| A node maps its index, so its resident memory includes cached files. With a policy, `echomem_claims` falls. | Watch `echomem_private_memory_bytes`, and take rates from `echomem_accepted_claims_total`. |
| Clients and commands follow no redirect. | Give them the final address, which the error names. |
| MCP's `observe` refuses evidence that other agents gave first, even if this client was never shown it. | Give your own log's hash, or `relay`. |
| `load` has longer bursts and larger bodies, so its figures are not comparable with 0.1.0's. | Measure the old program with the new `load --echomem`. |

### Added

- Every reply says what it covers, and a node that is catching up says why. `drain` waits until a node can be wiped.
- `retract`, `void` and `run`, so that a count can be corrected and a copied report counts once. `explain` says who does not count.
- Import of AddressSanitizer and UBSan logs. Secrets in scanners' messages are masked.
- Expiry with `retain`; `withhold`; `agents`; and a share of each node for each agent.
- Search by any words of a subject, more filters for findings and `watch`, `watch --state` and `--exec`, `claims`, read-only tokens and TLS for the API.
- A claim costs a little over half the CPU, with signatures checked eight at a time by AVX2 or AVX-512. See performance.
- `echomem mcp` answers faster.
- A node prefers an uplink at its own site, and leaves a frozen one sooner.

### Fixed

- Following the guide to wipe or retire a node could lose acknowledged claims, and a pending claim had only one copy.
- A node that was wiped, full, read-only, paused or cut off could call itself ready and give wrong counts.
- A store that had just been copied into place was not flushed, so a power cut could take claims from it.
- Two spellings of one host counted as two hosts for a second copy.
- Many watches or expensive reads held up publishing, and an overloaded lab could refuse nothing.
- Behind a proxy that redirects, `revoke` and `retire` did nothing and reported success. The Python client mixed up replies after a `fork`.
- A node stopped at 4,294,967,295 claims, or at 512 GiB of lineage.

## 0.1.0 (9f18561)

The first version.

- Signed claims (`observe`, `relay`, `derive`) with exact counts of independent observations, for claims and for findings.
- Nodes that each hold everything, spread claims over a tree, and repair by comparing ranges of ids. There is no server.
- Publishes are refused with 429 while the tree cannot keep up, and peer links use BBR where the kernel offers it.
- An HTTP API with event streams and an OpenAPI document, Go and Python clients, and an MCP server.
- Commands for analysts, import of JSON Lines and SARIF, and a read-only page that draws a claim's lineage.
- Membership of a running lab: `enrol`, `revoke`, `retire` and `roster`, with an authority key that no node holds.
- `verify`, `export`, `restore` and `diff`; Prometheus metrics, alert rules, a dashboard and a systemd unit.
- Static archives for Linux on amd64 and arm64.

The peer protocol and the index are at version 2, and every other format at version 1. Builds with different protocols refuse
each other's links, so stop all nodes before starting any on a new protocol. An index of another version is rebuilt from the log at the next start.

Topic: Running a lab
