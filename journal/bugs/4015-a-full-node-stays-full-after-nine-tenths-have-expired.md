# 4015. A full node stays full after nine tenths have expired

Found by a model that tested from outside. A node whose disk its peers' claims have filled stays unwritable, and out of the lab, after nine tenths of
its claims have expired.

**Steps:** four of five nodes have 10 MiB free. Under --at-least 25s, publish on the fifth until they cannot write. Wait for that to expire. With
CONTROL the publishing stops early.

**Right:** every node is ready again.

**Promise:** a drop "works even on a full disk" (docs/expiry.md). K28 is alike, but there only 507s remain.

**Cause:** not traced. A stuck node holds 400 claims, and two index runs of 4.4 MiB each, with 0.5 MiB free: too little to rewrite either. It shows in
some runs only.

**Not fixed yet.** It did not show in 13 more runs of its case. Nor did it in 72 stores of 9 to 17 MiB that were filled, dropped from in parts, and filled again.
By reading, `shrinkTables` stops at the first run that has no room, though a later one might free some. Left to try: go on to the others, keep room to rewrite the largest run of the index, or rebuild it from the log.

Its case is `test/open/long/4015-a-full-node-stays-full-after-nine-tenths-have-expired.py`.
