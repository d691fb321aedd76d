# A pending resolve that is retried across `finalize` is two resolves (11202, 10500)

Models testing real processes found it twice. A resolve was pending at level 4, the lab was finalized, and the same request got a second id. Retracting that left the bug closed.

A retry looked for its first attempt among the accepted resolves, and in the pool only with a list. One from level 4 has none. It now asks for that id too, at no further read.

Test: `TestAPendingResolveKeepsItsIDAsTheLevelRises`.

Topic: Counting
