# 3604. MCP's `report` probed folders outside its own

Found by a model that tested the unchanged program from outside. Whether a log was refused told which files lay under any `root`.

**Cause.** `root` went to the importer unchecked.

**Fix.** Only a root within `--files` is searched, and its hidden files are left out. Any other is like one that is not on this machine: it still cuts the paths in a report.

**Test.** `TestARootTellsOfNoFileThatIsHiddenOrOutside`.

Topic: The API, clients and the page
