# 612. One bad item failed a whole Go batch

Found by a model that tested the clients. `PublishBatch` returned at the first text that was not UTF-8, and published nothing. A NaN confidence failed the encoding of all in the same way, as in [Python](615-one-nan-fails-a-python-batch.md).

What JSON cannot carry is now refused in its place, with a 422 like the node's, and the rest is sent. It costs one more slice. `TestWhatJSONCannotCarryIsRefusedAlone` got no results without the fix.

Topic: The API, clients and the page
