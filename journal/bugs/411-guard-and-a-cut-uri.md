# 411. MCP's guard passed a URI as `search` had cut it

Found by a model that tested the clients. `search` cuts a URI at 400 characters. An agent that gave that text back as evidence took the count from 1 to 2, since the guard compared whole URIs, and asks the node by a URI's ending.

A URI that ends in the mark of a cut is now the same as any that starts with the rest. The guard then reads all of the finding's evidence, which costs a page for each 1,000 claims. Not cutting would have let one answer fill a model's context.
The row "cut short" of [410](410-guard-and-evidence-beneath-derivations.md)'s test was answered "Count 2" without the fix. A cut URI is not recognised once its claim is withheld.

Topic: The API, clients and the page
