# A crash's name depends on the log alone

> Superseded in part by [Where its bug is in doubt, a crash's name splits](in-doubt-a-name-splits.md).

**The problem.** gcc prints a C++ function that only its own file can call with no scope, and clang prints all of it. To make the two meet, the importer compared a crash with the node's findings.
That was 490 lines, and a name then depended on what had arrived: across a split, one log counted in two findings ([700](../bugs/700-a-copy-across-a-split.md)). Go's closures ([744](../bugs/744-an-inlined-closure-has-two-names.md)) and gcc's operators ([772](../bugs/772-static-functions-in-capital-namespaces-join.md)) split by build all the same.

## Two candidates

**By line.** A function that is printed as file-local, or a closure, is named with its line. [Its code](names-from-the-log-alone.patch) applies to the commit that added this page.

**By file and bare name.** Whatever one compiler may leave out is left out for both: the namespace of a function that may be static, the class of one in an anonymous namespace, and the package and inliners of a closure.

We built `urn.cc`, `jar/`, `reel.go` and `spindle.rs` of `internal/tools/importer/crashlog/testdata/programs`: C++ with gcc 12 and clang 14 at `-O0` and `-O1`, Go plain and with `-N -l`, and Rust plain and with `-O`. Then we built them again with three blank lines on top.
That gave 446 logs of 64 bugs. A model wrote the last three programs to be hard for both candidates, so the counts compare them and are no rates.

| Naming | Bugs split by build | Split by the edit | Split by either | Pairs of bugs joined |
| --- | --- | --- | --- | --- |
| 1a5a7f9, before it asks a node | 15 | 4 | 19 | 3 |
| By line | 14 | 43 | 43 | 3 |
| **By file and bare name** | 4 | 4 | 8 | 4 |

| Split by either, and joined | C++, 48 bugs | Go, 12 | Rust, 4 |
| --- | --- | --- | --- |
| By line | 31, 1 | 12, 1 | 0, 1 |
| By file and bare name | 7, 2 | 1, 1 | 0, 1 |

We had expected lines to join nothing, but two files can have one function at one line, and an edit can move a closure to where another was. Rust's closures are named as before under both.
The four bugs that the edit still splits are lambdas that a library or another file calls, which have had their line since [449](../bugs/449-gcc-and-clang-split-a-crash.md).

Two figures from real code say how often each fault would come. Over 262 commits of this project, 617 of the 1,009 closures whose first line was untouched had moved. In LLVM 14's libraries, 838 of 14,287 file-local functions share their bare name with another of their file,
such as `runOnFunction` in two passes. That is 944 of 386,370 pairs within a file. A join also needs a bug in both, of one kind and with the same callers. So we kept the second.

**Its cost is real.** `Reader::get` and `Writer::get` of one anonymous namespace, and `tga::open` and `pcx::open` of one file, are now one finding when their callers are the same. 1a5a7f9 could part the first pair with clang's logs, and always parted the second.

Three refinements each remove a kind of join that the plain form would make. They were reasoned, and not measured apart.

- A function that another file calls keeps its namespace. Otherwise `png::load` in `png/read.cc` joins `gif::load` in `gif/read.cc`. This splits a static callback that another file calls (2 of the 4 splits by build).
- A bare name has its file, unless the frame before has the same. Otherwise two codecs with like helpers join above a shared `copy`.
- A closure keeps its number where its maker was plainly not inlined. Otherwise all handlers of one `routes` function join. This splits the second closure of a small maker (1 of the 4).

## Runs stay

A run was a hash of the name and the report's numbers. The plan was to take the name out, and to ask the node for the earlier run so that an old log's copy would not count again. We kept every run instead, for three reasons.

- The earlier run needs the earlier name, since 1a5a7f9 put clang's `png::peek` in gcc's finding `peek`. So the old spelling must be kept either way.
- Asking covers one order only. An agent with the old program that imports second would still count.
- It reads all of a finding's claims for each crash.

`runname.go` has the old spelling, for the hash alone. It heeds no flag, so the published name is out of the run all the same: a log has one run under any `--own` or `--library`. Naming twice costs 2 to 8% (38 MB of reports in 6.1 to 6.7 s, against 5.9 to 6.2 s).

**Leaks are the exception** ([740](../bugs/740-part-of-a-log-imported-first.md)). All that a process leaks at one place has one run: a hash of its id, and of the megabyte at which its code was loaded, if that was drawn by lot. That avoids 752, where containers share an id.
Only for those does the import ask whether the finding has a report's earlier run, and then takes that. [1200](../bugs/1200-excerpts-of-a-recovering-process.md) later did so for other faults, and mended the order in which the old program imports second.

We imported those logs, the saved ones and 34 reports, 777 claims, with 1a5a7f9 and then with this build as another agent. Of 282 findings, 280 stayed at 1. Two rose to 2, since the new name put another true run in them: gcc's `operator new` met clang's, and `Writer::get` met `Reader::get`.
55 findings began under new names. In the other order, only two leaks rose, since the old program does not know a process's run.

**Tests.** `TestAReportKeepsTheRunThatItWasReleasedWith`, `TestTheLeaksOfOneProcessAreOneRun`, `TestWhatOnlyItsOwnFileCanCallIsAlikeForBothCompilersAtAnyLine`, `TestAClosureIsNamedByItsMakerWhereThatWasInlined`, and `import-names.txtar`, which starts from what 1a5a7f9 published.

Topic: Importers, agents and the page
