# 11606, 11607 and 11620. One file's failure ends a fetch

A model testing real processes found it. A 403 for one deleted file hid all later ones (11606). A download that the store broke off ended `fetch`, which blamed the node (11607). nginx refused a file of 2 MiB, and the message said only that the reply was not from a node (11620).

**Cause.** Both clients took any refusal but a 404 for a failure of the whole store, and any broken reply for a dead node.

**Fix.** Every file is asked for. After one has used up the time for retries, each further one gets a single attempt. The node sends its headers before the file, so a reply that breaks after them is that file's failure. A 413 that is not a node's names the proxy's limit.

**Cost.** A server that is silent costs 40 s for each file, and not only for the first.

**Test.** `TestAFileThatTheStoreFailsToGiveCostsNoOther` and `TestAProxyThatRefusesALargeFileIsNamed`, and their like in `python/tests/test_retries.py`.

Topic: The API, clients and the page
