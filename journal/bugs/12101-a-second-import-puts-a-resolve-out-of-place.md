# 12101 and 12112. A second import puts a resolve out of place

A model testing real processes found it. A file with a sighting and its resolve was imported without `--mine`, and then with it, which left the bug open (12101). A resolve that had been refused for lack of a fix's time was published by the file's next import, with the first import's date as that time (12112).

**Cause.** Both relied on an old date to keep a line's place. From feature level 5 a resolve goes by what its node holds, and its `at` is the fix's.

**Fix.** Once an observation is refused for lack of an author, so are the file's later resolves and retractions. From level 5, a resolve that an earlier import sent and the node does not hold is refused again. A sighting that the node refuses for now can still fall behind its resolve.

**Cost.** Such a resolve must go in a new file.

**Test.** The script `import-author`, and `TestAResolveThatWasRefusedIsGivenNoTimeOfAFix`.

**A resolve that is refused for now.** A model that read this fix saw that such a resolve, as on a node that is catching up, was overtaken by its file's later lines, and so was refused for good. An undated resolve now ends its batch and is retried, and the import stops there if the node still refuses. That costs one call to the node for each such line: 1,000 of them took 1.5 s against 0.7 s, once, with three nodes on one busy machine. `TestNoLineOvertakesAResolveThatIsRefusedForNow` shows it.

Topic: Importing
