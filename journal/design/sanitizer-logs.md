# What makes two crashes one finding

> Superseded in part by [Naming crashes in C, C++, Rust and Go, and naming their runs](crash-logs-of-four-languages.md).

## The problem

The lab triages crashes, and two agents that hit one bug meet only if they give it the same subject. A log differs on every
run: process ids, addresses, thread ids, sizes. It also differs by checkout and compiler.

## Evidence

One faulty program was built by gcc 12 and clang 22, in two folders, and run in 12 ways with different inputs. The logs are in
`internal/tools/importer/crashlog/testdata`. All 12 get the same names from both. These are the differences that had to go.

| gcc | clang |
| --- | --- |
| `__interceptor_memcpy`, `__interceptor_free`, `__interceptor_strdup` | `__asan_memcpy`, `free.part.0`, and plain `strdup` |
| `__GI_abort` | `abort` |
| `src/crash.cc:9` | `/srv/ci/job-81/png/src/crash.cc:9:51` |
| A null load at column 28 | The same at column 27 |
| `> >` in templates | `>>` |
| The stack overflowed in `even` | It overflowed in `odd` |
| No summary after undefined behaviour | A summary, whose kind is always `undefined-behavior` |

## Options

| Question | Options | Choice and reason |
| --- | --- | --- |
| How many frames | One; three; all | Three. With one, the program's two overflows through one `copy` helper are one finding. With all, each route to a bug is another. |
| Lines | In the name; not | Not, so that a crash keeps its count across commits. The price is that two faults of one kind in one function, with the same callers, join. The top frame's file name and READ or WRITE are kept to make that rarer. |
| Paths | From `--root`; the file's name | The name. One compiler wrote a relative path and the other an absolute one, and beside three functions the folder adds little. |
| The kind | From the summary; from the first line | The first line, less its numbers and types. The summary is missing or says nothing for UBSan, and is the first thing that a cut log loses. |
| Undefined behaviour | The line of the check alone; the line and the frames | Both. The default log has no stack, so the line is needed. With the line alone, logs with and without stacks would meet, but all callers of one arithmetic helper would join, and joining is the worse error. |
| Recursion | The top frames; the functions that recur, sorted | The second, for the reason in the table above. |
| No symbols | Refuse; module and offset | Module and offset, with a warning. Agents that run one build still meet. clang's own frames cannot be told from the program's there. |
| The run | A hash of each report; of the log | The log. Two honest UBSan reports are equal, and only the output around them may differ. The price: an excerpt counts as another run. |

## Wrong guesses

- That the sanitizer's own frames all start with two underscores. clang names its interceptors as the C library does, so frames are also known by
  their source folder, their module and a list of names.
- That a log can be told by its first bytes. A fuzzer prints any amount before it crashes. JSON Lines takes no project, so `--project` decides.
  That in turn let a request that quotes a sanitizer be read as a log, so a line that is a JSON object starts no report.

Topic: Importers, agents and the page
