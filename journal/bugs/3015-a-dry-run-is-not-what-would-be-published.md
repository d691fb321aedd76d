# 3015. A dry run was not what would be published

Found by a model that tested the unchanged program from outside. Saved and imported later, it let a copy of the log count.

**Cause.** It printed one request for each fault, with no `report` or `key`.

**Fix.** It prints what the code that publishes makes, with no date.

**Test.** `TestADryRunListsEveryRequest`.

Topic: Importing
