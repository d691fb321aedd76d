# Where its bug is in doubt, a crash's name splits

**The problem.** A crash was named by its kind and top three functions. Two bugs with one name confirm each other, and the count that users escalate on is then invented.
On generated C programs, 42% of the logs that met an existing finding met only other bugs there. Outside tests by a model found the same in each language:

| Bug | What shared a name | Now |
| --- | --- | --- |
| 7100 | Go 1.27 prints labels after a goroutine's state. That heading was not known, so a bystander named the panic. | Anything may follow the state. |
| 7101 | Deadlocks, since only the first goroutine was read, and that is `main` waiting. `go test`'s were refused, and its time-outs. | Each distinct stack of the program's is a side, as in a race. The run covers them all. |
| | A write to a nil map, a close of a closed channel and a failed type assertion all had the kind `panic`. | The runtime's words give the kind. |
| 7102 | Rust's panic in a parent, after that of a scoped or joined thread or of a lock's holder. | It is left out, or refused if it is alone. A failed `recv` is left out, with a warning, only after another panic. |
| 7103 | C++ exceptions that were thrown again or met `noexcept`. | The type is in the name. With no `__cxa_throw` on the stack, so is a hash of `what()`, less its numbers. |
| 7113 | Tail calls lost their frames. | The manual's flags have `-fno-optimize-sibling-calls`. gcc 16 at `-O2` also folded equal functions, which made 3 wrong joins, so they have `-fno-ipa-icf`. |
| 449 | `Reader::get` and `Writer::get` of an anonymous namespace, and `tga::open` and `pcx::open` of one file. | A class stays. So does a namespace, unless the project's name, the file's or a caller gives it. |

Three more were splits: 755, 7104 and 234, below.

## How much of a stack

`crashset.py` generates programs with eight sorts of bug, shared helpers, two compilers and two revisions, and collects real logs of AddressSanitizer. Logs are taken in order.
One that meets an existing finding is a *right* join if that has its bug, and else a *wrong* one. These are a prototype's figures, in [this patch](../paths/other-rules-for-a-crashs-name.patch).
We chose on seed 101. The table has seeds 102 and 103, 1,545 logs, as right / wrong.

| Frames | Alone | With who freed | With who freed, or else allocated |
| --- | --- | --- | --- |
| Three, as before | 370 / 267 | 343 / 181 | 250 / 29 |
| Four | 258 / 173 | 237 / 121 | 186 / 1 |
| The whole stack | 198 / 128 | 182 / 91 | 143 / 0 |
| **Three, or on to the first in another file** | 353 / 210 | 326 / 141 | **241 / 1** |
| Three, or on while the last two are in one file | 342 / 204 | 316 / 136 | 236 / 1 |

**We expected more frames to be the cure, and they are not.** The whole stack leaves half of the wrong joins, and loses half of the right ones. Most are of bugs that are not on the stack:
one function frees early or allocates too little, and an innocent reader faults. Only the later stacks tell those apart. Leaving the first file is nearly free, and ends those of shared helpers.

The later stacks can skip their helpers by file, or by words such as `alloc` and `release`, as the middle column does. On seed 101 those gave 113 / 3 and 117 / 3. We took the file, since a list of words fails by joining.
If the code that freed or allocated is among the crash's own frames, the name does not repeat it, and so stays what it was.

## Before and after

By `import --dry-run` of 0.5.0 and of this change. A bug's *extra names* are those beyond its first.

| Logs | Bugs | Wrong joins | Right joins | Findings with several bugs | Extra names | Renamed logs |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 101, 745 | 240 | 110 → 4 | 159 → 108 | 56 → 4 | 346 → 397 | 513 |
| Seed 102, 769 | 240 | 116 → 2 | 187 → 126 | 55 → 2 | 342 → 403 | 527 |
| Seed 103, 776 | 240 | 149 → 4 | 167 → 99 | 68 → 3 | 369 → 437 | 589 |
| Current compilers, 316 | 96 | 23 → 3 | 218 → 197 | 13 → 3 | 14 → 23 | 149 |

So 375 wrong joins became 10, and **a third of the right ones are lost**, until somebody joins them. The generator draws a new path for each log, so it splits more than one fuzzer would.

The last row is `urn.cc`, `jar/`, `toss.cc`, `reel.go`, `stall.go`, `spindle.rs` and `twine/` of `internal/tools/importer/crashlog/testdata/programs`. They were built with gcc 12 `-O0` and 16.2 `-O2`, clang 14 `-O0` and 22.1 `-O1`,
Go 1.26.8 and 1.26.3 without inlining, `go test`, and Rust 1.95 and 1.96 with v0 mangling. 0.5.0 refused 6 of the logs, and now none is. A model wrote and labelled the programs to be hard, and the rule on namespaces came from them, so these are no rates.
Go 1.27 was not at hand, so its heading is tested only on a written log.

The three that are left: gcc prints `Reader::get` and `Writer::get` alike, and two closures of one function have one name in Rust, and in Go where it was inlined. Helpers that are spread over several files also still join, unless `--library` names them.

## The splits

**755.** A dependency in a local folder looked like the program's own code, so it lacked the callers that a fetched one has. Now the top frame's module or crate is a library if another calls it, which its function's name says in every build.
The one with the project's name is the program's, wherever it lies. Requiring `--own` would have broken every import. A local module that lies beneath another library still splits.

**7104.** v0 prints a trait's provided method just as it does a type's own impl, and the older mangling prints it with no type. Dropping every type would join all impls in one file.
So the type goes only if the source file is named after the trait or its module, and not after the type's. With both in one file the bug still splits by mangling.
**This is the one new way to join:** two impls for the program's own types, written in the trait's file, with the same callers. No log tells them from a provided method.

That rule was then taken out again, since a model's test on real Rust output made it join two bugs (8604). [Its patch](../paths/rust-provided-methods.patch) is kept.
So 7104 is a limit: the two histories print the same frames, and in doubt a name splits. The figures here were taken with the rule in.

**234.** Output can run into the file's name of a UBSan line that has no stack. Five patterns guessed whether it had. They are gone: a bare name is refused, unless the root has that file. `echomem.toml` marks the root, so that takes no flag.

## Old findings

Publishing under the old name wherever the lab has it would keep its wrong joins, and make a name depend on what has arrived. So a new report takes the new name, and the import prints the `same` command for the old finding until the two are joined.
A report that the old finding holds is sent there, where it is a copy. Runs are unchanged, but for hangs and labelled panics, whose old runs were of the wrong stack. Those are known by their log's hash, and skipped.

We published 0.5.0's requests for 1,126 logs, and imported the same logs as another agent. None of the 595 counts changed. Six findings began, for the logs that 0.5.0 had refused.
The price is that the import reads an old finding's claims, and that 0.5.0's spelling stays in the code. That of 0.4.0 has gone.
Naming each report three ways, and reading its later stacks, takes 9.8 to 11.2 s of CPU for 40 MB of reports, against 6.0 to 7.0 s (two runs each, on a busy machine).

## Messages (1321)

No rule tells a password from a word, so a SARIF result now publishes its rule's description, and its message only with `--messages`. Cppcheck and Checkov turn out to copy a message into the description, so such a rule gives only its id.

**Tests.** `doubt_test.go`, each of whose 11 tests fails on 0.5.0's reader, `TestAResultPublishesItsMessageOnlyIfAsked`, `import-renamed.txtar` and `import-project.txtar`.
Of the ways in which people save files, one misread a log: an en dash in Go's line about a deadlock made it an unknown fatal error. It no longer does.

Topic: Importers, agents and the page
