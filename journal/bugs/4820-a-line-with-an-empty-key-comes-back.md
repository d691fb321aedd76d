# 4820. A line with an empty key comes back after its retraction

Found by a model that read the importer. A line with a run and `"key": ""` was taken to have a key of its own, though the node takes that for none. So nothing kept it out once it was retracted.

**Fix.** An empty key is replaced, as an absent one is.

**Test.** `TestWhichLinesGetAKey`.

The same model asked for retries across other events. On three real nodes, 108 requests kept their ids through an upgrade, `upgrade finalize`, kills, a purge, and a clock that went an hour fast and back, with retractions between.
One kind differs: a keyed request that had been answered with a withdrawn claim gets 422 once its fast clock is right. It had stored nothing.

Topic: Importing
