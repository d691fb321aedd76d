# 3743. A conclusion stands on a parent that has fallen

Found by a model that tested from outside. A conclusion counts though a parent has fallen with its crash. This is the rest of 3351.

**Steps:** two agents each observe a crash, derive "controls-pc" from it, and retract the crash. Each then observes another crash, and derives
"exploitable" from that and from its old "controls-pc".

**Right:** "exploitable" is 0, as "controls-pc" is. It is 2.

**Promise:** "A claim's parents are what it would fall without." (docs/concepts.md)

**Cause:** derivationsBeneath in internal/query/beneath.go asks only whether a derivation is withdrawn, and the new crash stands in for the old.

**Not fixed yet.** Left to try: have a conclusion need, in each finding beneath it, a derivation that itself still stands. Asking only whether that is
withdrawn is not enough. It changes counts, so it needs a feature level.

Its case is `test/open/3743-a-conclusion-stands-on-a-parent-that-has-fallen.py`.
