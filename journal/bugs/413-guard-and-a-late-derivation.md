# 413. MCP's guard missed a derivation after 25 other claims

Found by a model that tested the clients. After 30 relays, evidence from beneath a finding's first derivation raised its count. The guard borrowed the list that `search` makes of a few claims to cite, which reads only the first 25.

It now reads them all: see [410](410-guard-and-evidence-beneath-derivations.md), also for the cost. The row "beneath a late derivation" of its test was answered "Count 2" without the fix.

Topic: The API, clients and the page
