# What a log or a report cannot say

> Superseded in part by [Where its bug is in doubt, a crash's name splits](in-doubt-a-name-splits.md).

For each of these bugs, two histories give the importer the same bytes and need different answers. A model that had not written the arguments tried to refute each. All stand but one half of 449.
The first four remedies were run on the real builds of the bugs' own cases, and gave the right counts. The attempts below were reasoned, and not built.

| Bug | One history | The other | The answer | The remedy |
| --- | --- | --- | --- | --- |
| 755 | `replace` takes a dependency from a local folder. Its callers belong in the name. | A repository has several modules of its own, joined by `replace`. They do not. | It is the program's. | `--library` |
| 802 | Two callers misuse a library that has debug data: two bugs. | That library is under test, and has one bug that two paths reach. | It is the program's. | `--library` |
| 893 | A crate with no debug data is a dependency. | It is the project's library crate, beside its binaries. | It is the program's. | `--library` |
| 895 | A shared object with no lines is the project's. | It is a vendor's, shipped beside the program. | It is a library. | `--own` |
| 234 | `loading` is printed with no line end, and `sum.c` overflows. | `loadingsum.c` overflows. | Publish it. | `--root` |
| 451 | Two agents scan two clones in the same second, with the same results. | One scans, and two CIs each add their clone's address to the report. | Count 1. | `--run` |
| 449, the join | gcc's `get a.cc:5` is `Writer::get`, and an earlier `get a.cc:3` was `Reader::get`. | It is `Reader::get`, two lines lower. | One finding. | None in the importer |

In the first four the sources, the build and the log can all be equal. Only who answers for the code differs.

## What we tried

| Bug | Attempt | Why it fails |
| --- | --- | --- |
| 755 | Compare the package's path with `--project`. | A project may have a plain name, or an import path that is not its repository's. All its own code would then be a library's. |
| 755 | See whether the folder ends as the import path does. | It need not, in either history. |
| 802 | A frame's address shows that it is in a shared object, even when the module is not printed. | That is true, and the library under test may be shared too. It would also bring 895 to builds with `-g`. |
| 893 | Take every crate but that of `main` for a dependency. | Cargo's usual layout keeps a project's code in another crate. Each of its bugs would split by binary. |
| 895 | Take a library in the program's folder for its own. | Bundled libraries lie there too, and ThreadSanitizer prints no folder. |
| 234 | Use the line before, or the column. | Neither changes when a word is printed. Its own entry has two real logs that are equal. |
| 451 | Let provenance name the run. | Then the commonest copy, which a CI has stamped, counts again. |
| 449 | Compare the last 12 bits of the addresses, which loading keeps. | They part two functions of one build, and one function in two builds. |
| 449 | Keep the class that clang gives. | gcc's logs still join, and every method in an anonymous namespace splits by compiler. |

**449's split did not stand as a limit.** Its argument was that gcc's `peek` at a new line may be either namespace's. That is so only if `png::peek` and `gif::peek` of one file must stay apart. [They no longer do](names-from-the-log-alone.md), so the split is gone, and the join is wider.
A `static` function in a namespace with a capital still splits: clang prints `Png::get` just as it prints a method, and methods must keep their class.

**Tests.** `TestTheUserSaysWhoseCodeIs` holds the guess and the remedy for the first four. `TestTheProjectsFilesDecideABareName` does so for 234, and `import-names.txtar` for 451 and for the flags. `TestFunctionsThatGccPrintsAlikeAreOneFault` holds 449's answer.

Topic: Importers, agents and the page
