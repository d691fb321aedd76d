# 4216. A lone node with a bad manifest answers nothing

Found by a model that tested from outside. A lab of one node whose `manifest` is damaged refuses every read for good, though its log is whole and the
other manifest is sound.

**Steps:** stop the only node cleanly. Spoil the `manifest` beside `data/`, and start it.

**Right:** it answers, as at de97a1f.

**Promise:** "the node's manifest is damaged; the next start writes it again" (ErrDamaged).

**Cause:** Judge sets Lost when the outer copy does not say what was flushed, and Blank is now `Lost && !Trusted`, however much the store holds. A
blank disk with no peer waits for `found --again`, which needs the authority's key. CONTROL spoils `data/manifest` instead.

**Fix.** After a clean stop the inner manifest too says where the log ends. If the log reaches that, nothing is lost: the disk is only doubted, and a lone node admits itself.
After a kill the damaged file was the only record of the last flushes, so that still waits for the operator. The test is `TestJudge`.

Topic: The store
