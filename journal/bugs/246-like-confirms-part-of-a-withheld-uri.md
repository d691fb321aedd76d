# 246. `like` confirmed a part of a withheld URI

Found by a model that read the fix of [414](414-guard-and-withheld-evidence.md), which caused it. A claim gave a URI that ends in a signature of 64 hex digits, and was withheld. `GET /v1/findings/{id}/evidence?like=` listed it for any text with that ending, in any letter case, whatever came before.

The match for withheld claims kept the rule that a URI which ends in a hash is that hash. The rule is gone for withheld URIs: only the whole URI matches. A withheld `sha256` still matches a `like` that ends in it, since the asker then knows all of it.

Keeping the rule for a `like` of just the 64 digits was considered, and dropped, because that too confirms a part of the URI. The cost is that MCP's guard misses an agent that rewrites a withheld `sha256:HEX` URI as a hash. Speed and formats are unchanged. The threat model now says that any reader can test a whole guess.

Without the fix, `TestLikeConfirmsNoPartOfAWithheldURI` got the claim for the bare ending, for a wrong start and for the URI in capitals.

Topic: The API, clients and the page
