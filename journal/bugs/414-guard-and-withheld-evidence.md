# 414. MCP's guard forgot evidence that was withheld after it was read

Found by a model that tested the clients. An agent read a finding, the authority withheld its witness, and the agent observed with what it had read. The count rose to 2, and the withheld text was in the open again. The node listed no evidence of a withheld claim, so the guard had nothing to compare with.

`GET /v1/findings/{id}/evidence?like=` now lists a withheld claim, with `withheld` and no text, if it gave exactly that hash or URI. The usual match on the last 64 bytes was not used for URIs, since it would confirm a part of a secret. The guard asks the same of withheld claims beneath derivations.

The cost is that a reader can confirm a whole guess at a withheld piece. An agent could already, by publishing it and reading `shared_evidence`.
The two "withheld" rows of [410](410-guard-and-evidence-beneath-derivations.md)'s test were answered "Count 2" without the fix.

Topic: The API, clients and the page
