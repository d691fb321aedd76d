# 490. Two bugs that clang names apart became one finding

**Found by** a model that read the fix for [449](449-gcc-and-clang-split-a-crash.md), which caused it. One file had a static `png::peek` and a static `gif::peek`. After one gcc log of each, clang's crash in `gif::peek` was published as `png::peek`, making one finding of 4.

**Cause.** gcc prints both as `peek`, so its report of the second joined the first's finding, as a moved line would. The crash was then compared with each report by itself, and the best match won. So that one guess outweighed clang's proof that the functions differ.

**Fix.** A finding is of one function: the first whose scope its name or a report gives. A crash with another scope never joins it. A crash with no scope takes one from the reports that have all its lines, where clang's word outweighs an earlier guess (`sanitizer/twin.go`).

The same kind had four more members, all mended by it.

| Was | Now |
| --- | --- |
| gcc's `Writer::get` went to `Reader`'s finding, which had the bare name | It goes by its lines. |
| With two functions known and a new line, gcc's crash joined one of them | It is `get@18`. |
| A free `get`, or an operator, joined a method of its name | `::get`, `Writer::operator[]` |
| One log with both functions was one fault | Two, and the second is compared with the first. |

**What did not work.** Letting any proof of another scope win would shut both functions out of a finding that already holds both. One name, `?::get`, for all crashes in doubt joined three real bugs in the check below. We weighed dropping the lookup, but no name that is a function
of one log will do, by the proof in 449.

**Test.** The last three parts of `import-twins.txtar` and the three tests in `importer/twins_test.go` failed without the fix. `TestAFindingStaysWithTheFunctionThatItWasFirstGiven` has this bug's steps.
`TestSightingsThatDifferInScopesAreComparedByTheirFrames` keeps its five pairs, and now checks the name that each side takes.

We also built a program with 13 bugs, in six groups of one name, with gcc 12 and clang 14 at `-O0` to `-O3`, and again with its lines moved. With clang's logs of each revision first, the 156 logs gave 13 findings, none mixed. With gcc's first or in random order, no two of clang's functions shared a finding,
and the only mixed reports were gcc's from before clang had named both. In each order, a second agent's copies, imported backwards, all went to their originals.

**Cost.** Where similar findings exist, all their claims are read, and not the first 1,000. A log may publish more claims. The case's own four logs give counts of 3 and 1, since gcc's `gif::peek` came when only `png::peek` was known, which is [what is left of 449](449-gcc-and-clang-split-a-crash.md#what-is-left).

Topic: Importing
