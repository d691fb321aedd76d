# 11110, 11122. Passed publishes went by the wrong limits

A model testing real processes found both on a refilling node.

**11110.** An agent published 20 MB at once, though its node allowed 10 KB a second. Only the stand-in spent an allowance, by its own settings, and each new one had a whole burst.
The guest now spends its own as it signs, and the stand-in spends none. See `TestAPassedPublishSpendsItsOwnNodesAllowanceAlone`.

**11122.** A chunked batch of 20 MB got 413. Only a declared length kept a batch at home. The guest now reads 16 MiB, and if there is more, gives its own store both that and the rest.
See `TestABatchOfUnknownLengthIsPassedOnlyIfItIsShort`.

Topic: Running a lab
