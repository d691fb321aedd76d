# Naming crashes in C, C++, Rust and Go, and naming their runs

> Superseded in part by [A crash's name depends on the log alone](names-from-the-log-alone.md).

This follows sanitizer-logs.md, and reverses its choice of run. The work is in 3d0b96c (logs) and 7c19f9d (SARIF).

## The problem

At 6bb436f six Rust bugs made two findings, because the top three frames were the panic's or the allocator's. Go's crashes all became
`runtime.raise`. libFuzzer's own reports were not seen. A CI's times on each line gave a copy another run, so one crash counted twice.

## Method

ClusterFuzz's and CASR's lists of ignored frames were read for the kinds of frame that they drop. Both match by prefix (`^free`, `^new`, `.*assert`),
which also drops a program's `free_rows`. Ours match whole names, scopes, source folders and modules.

Four programs (`internal/tools/importer/crashlog/testdata/programs`) were each built twice, with other compilers, optimisation and folders. Of the 31 faults kept as
tests, 29 get one name from both builds, and no two share a name. The expected names are model-labelled. The two that split:

| Fault | Why | Why it stays |
| --- | --- | --- |
| An overflow by `strcpy` | `_FORTIFY_SOURCE` aborts before the sanitizer looks. | The log does not say heap or stack. |
| A method in an anonymous namespace | gcc prints `fill`, and clang `kiln::Rack::fill`. | Dropping every class would join `Warp::at` and `Weft::at`. Free functions there do lose their scope, which costs nothing. |

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| A program's own `die` or `xmalloc` | Drop by name; count; keep but do not count | The last. A wrong guess from a name then makes a subject longer, and cannot join two bugs. |
| A race | The first stack, as ClusterFuzz; both, sorted | Both. Which thread reports is chance, and one writer may race with two readers. READ and WRITE are left out, since `x++` shows as either. |
| A panic and its abort | Two faults; one | One, if the abort's stack has the runtime's frames, and for Rust goes through the panic's file. |
| libFuzzer's `deadly signal` | Its own kind; `ABRT` where `abort` is on the stack | The second, so that it meets `handle_abort=1`. |
| No symbols | Three offsets; those and a hash of the stack | The hash. Under libFuzzer the top three offsets are its signal handler's, for every bug. |
| A log's run | The log less its times; the report's text; the report's numbers | The numbers down to the last frame in the name. Prefixes have no one form, CIs mask paths, and people cut stacks. |
| UBSan with no address | Always one run; the whole log; the line before | The line before, less as many words as the report's own prefix. Two jobs can count 2, and times or later lines change nothing. It is the one case in which other text matters. |
| A panic's run | Its own lines; with the abort's process id | With it. A panic's own lines may be the same in every run of a build, and a fuzzing lab would count 1. The price: a copy cut between the two counts again. |
| A SARIF run | All but known additions; only listed parts | Listed parts: tool, times, rules, messages, locations. The additions are an open set. Paths are as reported, so scans in two checkouts stay two. A GUID still wins, so a step that adds one makes another run. |
| Semgrep's rule | Strip a known root; the last part | The last part, since the rules' folder is not the project's. Its `matchBasedId` fingerprint is left in use, and may differ by that folder too: not tried, for want of an account. |

## Wrong guesses

- That `core::` is always Rust's. C++ programs use that namespace, so the language is told first, by the file or by marks in the name.
- That a frame without debug information has no file. For Rust the symbolizer gives the unit that was compiled, whose name has a hash.
- That a leak's stack is whole. Without frame pointers the function that leaked was missing from it.
- That dropping the second pass over a SARIF report would save time. It had run on another core, and hashing results in line cost 5 to 13%.

## Speed

`import --dry-run`, seconds of wall time, three runs of each in turn, on 32 cores with a load of about 35.

| Input | 6bb436f | Now |
| --- | --- | --- |
| 125 MB of a fuzzer's progress, and one crash | 2.4 to 3.2 | 0.39 to 0.48 |
| 20,000 reports in 35 MB, skewed to a few bugs | 5.5 to 6.0 | 1.4 to 1.8 |
| The same, all different | 5.7 to 6.3 | 2.3 to 2.5 |
| 200,000 lines of UBSan | 3.0 to 3.6 | 2.8 to 3.0 |
| SARIF, 300,000 results in 85 MB | 3.9 to 4.3 | 3.8 to 4.4 |

Lines outside a report are no longer normalised or hashed, and frames are cached by their text. UBSan's lines were at first 40% slower than before,
until two patterns that ran on each became plain code. SARIF came level once requests were encoded on four cores.

Topic: Importers, agents and the page
