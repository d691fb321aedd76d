# 815. Importing JSON Lines again undid a retraction

Found by a model that tested the clients and importers. An agent imported a line with a `run` and no `at`, retracted the claim, and imported the file again. The count went from 0 to 1, with no word.

**Cause.** The fix for [431](431-importing-again-undoes-a-retraction.md) left lines out, as the agent's own requests. But such a line is dated anew by each import, just as a result is.

**Fix.** An observation with a `run` and no time is skipped as `withdrawn` if the agent's claim under that run was, from a file or a pipe.

A file may itself retract and then observe again. So once an import has had a retraction, the line is skipped only if the agent's last claim under the run fell to a void, or to a retraction of a claim that no earlier line names.

| Other way, not built | Why not |
| --- | --- |
| The rule for reports alone | The second import of a file that retracts and observes would retract, and then skip. |
| Never skip after a retraction in the file | That file would undo a later retraction. |
| Go by what stood before the import | An import that stopped between the two lines could not be finished. |

**Test.** `import-lines-again.txtar` found no `1 withdrawn` without the fix.

**Cost.** Lines with a `run` and no time need the reads that results do: one each, or past 1,000 a listing of the agent's claims. On one node of a busy machine, in one run each, 1,000 lines went from 0.14 s to 1.0 s, and 2,000 lines of an agent with 101,000 claims from 0.25 s to 2.5 s. A line that is meant to bring a run back now needs an `at`.

**What that left.** A line with neither `run` nor `at`, which includes an undated derivation, still comes back. It cannot be told from a new observation in the same words, and to skip that would lose it. By reading, a later retraction that names the very claim that the file retracts is taken for the file's own.

**Fixed** in [version 6 of a block](../design/version-6.md), by a key that names the line's place in an unchanged file. `import-lines-again.txtar` has it.

Topic: Importing
