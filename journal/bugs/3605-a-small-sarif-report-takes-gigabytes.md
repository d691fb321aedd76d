# 3605. A small SARIF report took gigabytes

Found by a model that tested the unchanged program from outside. 3 MB of empty runs, rules, artifacts or locations took 280 to 1,000 MiB.

**Cause.** Three bytes of JSON became a struct of hundreds. Reading the code showed the same for results, properties and addresses, and for one long message or path that every result names by its index.

**Fix.** Every decoded value is charged to one allowance, of 16 MiB and six times the report's size. The results' text has another, of 64 MiB and 16 times. A limit on each list was not chosen, since a new list would escape it. The four reports are now refused within 98 to 148 MiB. Results under 32 KiB are decoded with no count, so the usual path costs nothing more.

**Test.** `TestAReportOfEmptyEntriesIsRefused` and `TestResultsThatRepeatALongTextAreRefused` fail with no allowance. `TestALargeTerseReportIsRead` holds the other side.

Topic: Importing
