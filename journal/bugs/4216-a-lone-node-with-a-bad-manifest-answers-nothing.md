# 4216. A lone node with a bad manifest answers nothing

Found by a model that tested from outside. A lab of one node whose `manifest` is damaged refuses every read for good, though its log is whole and the
other manifest is sound.

**Steps:** stop the only node cleanly. Spoil the `manifest` beside `data/`, and start it.

**Right:** it answers, as at de97a1f.

**Promise:** "the node's manifest is damaged; the next start writes it again" (ErrDamaged).

**Cause:** Judge sets Lost when the outer copy does not say what was flushed, and Blank is now `Lost && !Trusted`, however much the store holds. A
blank disk with no peer waits for `found --again`, which needs the authority's key. CONTROL spoils `data/manifest` instead.

**Not fixed yet.** Left to try: take what was flushed from the sound manifest.

Its case is `test/open/4216-a-lone-node-with-a-bad-manifest-answers-nothing.py`.
