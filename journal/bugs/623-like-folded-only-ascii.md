# 623. `like` folded only ASCII

Found by a model that tested the counts: `über.log` did not find `ÜBER.log`. The text's end was lowered byte by byte. Now all of it is lowered first, since that can change its length, and then its last 64 bytes are taken.

`TestLikeFoldsEveryLetter` got 0 pieces without the fix. The cost is a copy of each URI that has capitals.

Topic: The API, clients and the page
