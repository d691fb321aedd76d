# 303: A founder that had lost `records/learned` was a lab of one

**Found by** a model that tested the operator's tools. The founder was ready at 1 of 1, gave a count of 1 for 2, took a revoked token, and drained with exit 0.

**Cause.** A missing `learned` is an empty one, as it must be at a first start, and nothing remembered that there had been more.

**Fix.** Both copies of `mesh.state` hold how many of the authority's records the node has, which never falls, and are saved when it rises. A node that starts with fewer counts as an old disk, and
learns them again as it catches up. If it knows of no peer, it refuses to start, and says to copy `records/`. `verify` reports it too. Testing only for the missing file was rejected, since an older `learned` does the same harm.

**Test.** `TestAFounderThatLostWhatItLearnedIsNoLabOfOne` printed "verify gave <nil>: Sound".

**Cost.** A field in `mesh.state`, which older releases ignore, and a save of it for each change of the records. A loss from before the first start of this release is not seen.

Topic: Running a lab
