# 702. Agents that piped in the same reports at once counted twice

**Found by** a model that followed a lead from the fix for [491](491-piped-crash-dated-before-its-fix.md), which caused it. Four agents each ran `import <(cat 0.sarif) <(cat 1.sarif) <(cat 2.sarif)` together. The count was 2 in four rounds of ten. With files, or with one pipe, it was 1 in all ten. Two models that tested, one the clients and one the fix for 491, each found it too, with 24 and 30 logs through `<(zcat ...)`: the counts were up to 4.

**Cause.** Each pipe was dated as it was read, so different agents were first with different runs, as in [466](466-one-folder-imported-at-once.md).

**Fix.** A piped report keeps the import's date if it ends within 5 s of it, which is as far as a lab's clocks may differ, and none of its findings has been resolved since (`importer/clock.go`). A report is read whole, so its later batches are no newer than its first.

**What was weighed.** The 5 s alone would bring 491 back for a quick resolve. Asking about resolves alone would miss one across a split, for up to an hour. Reading all pipes first would hold back every file until the fuzzer ends.

**Test.** `TestAPipedReportThatIsThereAtOnceIsDatedAsAFile`, in virtual time. Without the fix the second pipe was dated 1 s after the first. The four agents now count 1 in ten rounds of ten, and a crash piped in just after a resolve still reopens its finding.

**Cost.** One read for each result of a later pipe, in those 5 s. A resolve in them that has not reached the node can hide a piped crash that follows it within them.

**What is left.** Pipes that end later are dated apiece. Nothing tells such a pipe from a program that has just crashed, and the count is then that of agents who each saw a different run first.

## Another attempt to refute it

By a model that had written none of the above. The ideas were reasoned, and not built. These two histories still look alike.

1. Two agents each pipe in two stored logs through slow downloads, and each gets another first: 1.
2. Each pipes in its own fuzzer's crash as it happens, and later the other's log: 2.

| Idea | Why it fails |
| --- | --- |
| Date every pipe by the import's start. | A crash that follows a resolve is hidden, which was 491. |
| Do so unless the node holds a later resolve. | A split hides the resolve, and so the regression. And the second history counts 1. |

Topic: Importing
