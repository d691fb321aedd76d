# One log gives two open methods (9601)

A model testing a real node [found it](9601-finds-in-methods-artifacts-and-similar.md). After a resolve, an agent imported a new log with `--method asan`, and then again without. `open_methods` rose to 2, so `--open --min-methods 2` paged for one tool.

## Cause

Each import of a log stores a claim, and each open claim offers its method.

## Fix

The node answers an observation with its origin's earlier claim, if its key is its run or report, and the two differ only in time and method. The first method already decided `methods`.
A first claim that names none does not stop a later one from naming it. A model that reviewed this saw that it looked only in the store, so it looks at the earlier items of a batch too.

The other choice was a rule of counting, that only a run's first open claim offers a method. That would take a second method from a job that ran two tools under one run, and change stored counts,
so every fold and cut would have to keep that first claim, from a new level. An earlier fix, whose code is lost, gave a new wrong answer.

## Cost

A claim of an import costs one more look at the index, and a read of its run's claims if that run may be known.

## What is left

Claims that are already stored count as before. So does a log that is imported again under both another method and another `--run`, or with other text.

Tests: `TestALogUnderASecondMethodsNameGetsItsFirstClaim` and `TestABatchGivesALogOneMethod`.

Topic: Importing
