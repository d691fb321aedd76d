# 420. A long list claimed the coverage of its last page

Found by a model that tested the clients. `echomem findings --limit 2000` read its first page in a split and its second after the heal. It gave a retracted count at "2 of 2", with no warning. The joined answer was the last page with more items.

`View.Least` now joins two views: the larger gap, and the earlier `synced_at`. `FirstFindings` and `FirstClaims` use it, and so do `claims`, `pending list` and MCP, which had compared `connected` alone. It costs nothing.
Keeping the least view of a whole command was rejected, since a refusal at 0 of 5 that was retried would taint a sound answer.

`TestALongListCoversOnlyAsMuchAsItsLeastPage` got 2 of 2 without the fix.

Topic: The API, clients and the page
