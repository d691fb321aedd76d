# 493. A copy of a C++ log counted again

**Found by** a model that read the fix for [449](449-gcc-and-clang-split-a-crash.md), which caused it. A file had two static functions of one name, and a line of it moved. An agent that only imported another's gcc log then made a count of 2. The author's retracted report came back in the same way.

**Cause.** A C++ log's subject depends on the findings that the node holds, and runs are compared only within a finding. Once a finding of the log's own name existed, the same log went there.

**Fix.** A log goes first to the finding that has one of its runs (`importer/twins.go`). A claim under `--run` is known by its evidence, which is the report's own run. The name itself is not used, since one job may have both crashes. The import waits for a node that is catching up, and reads past the first page.

**Test.** `TestACopyFindsItsOriginal` and two parts of `import-twins.txtar`. Without the fix the copy was `peek < main`, or went to `gif::peek`.

**Cost.** Up to 15 s, once in an import, on a node that is catching up. All claims of the similar findings are read, unless there is one and its first 1,000 settle the matter.

**What is left.** A node that the original has not reached: [700](700-a-copy-across-a-split.md).

Topic: Importing
