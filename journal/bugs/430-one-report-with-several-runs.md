# 430: One SARIF file with a run for each build counted 2 or 3

**Found by** a model that tested the importers.

**How it showed.** Six agents imported one report at once. Its three runs shared their results, and findings reached 2 and 3.

**Cause.** Each run had its own name, and a different agent could be first with each. Once names ignored categories
([434](434-a-ci-step-renames-a-run.md)) the original case held, but only because its runs were alike. Runs that differ by a GUID, a time or one result
still showed the bug.

**Fix.** A finding that several runs report takes the lowest of their names, so every importer sends the same one, in any order of the runs. One name
for the whole file was weighed: then a report that a CI merged with another tool's would count again beside its original.

**Test.** `TestAFindingHasOneRunInAReport`. Without the fix one subject had the runs `sha256:7515...` and `ab`.

**Cost.** If one agent imports the whole report and another only its second run, a shared finding can count 2. Those are two runs of the tool.

Topic: Importing
