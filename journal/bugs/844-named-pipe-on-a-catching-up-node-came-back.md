# 844. A retracted crash from a pipe with `--run` came back, if its node was catching up

**Found by** a model that tested the second fix for [741](741-piped-lines-dated-at-the-close.md). The pipe had a crash, its agent retracted, and it closed while the node was catching up. Importing the file with no `--run` then gave a count of 1.

**Cause.** The file's own runs are published too if the named claim is retracted. The import took the reason from the reply to its publish, where such a node gives none.

**Fix.** It takes the reason from the claim that it reads back anyway (`importer/copies.go`). It costs nothing.

**Test.** `TestARetractedNamedRunTakesItsFilesRunsAlongOnANodeThatIsCatchingUp`, which fails without it.

Topic: Importing
