# 3309b. A stray of the last release's drop comes back

Found by a model that tested from outside. A second record that the last release left of a claim, which it then dropped, still comes back at a
rebuild.

**Steps:** as in 3309, but the last release meets the damage and makes the drop. A is then upgraded, and its index removed.

**Right:** every node still says open_count 1, and holds 203 claims.

**Promise:** "a drop is never undone" (docs/expiry.md).

**Cause:** internal/store/strays.go knows a spare record by its claim being held. One whose claim has gone looks like a record that was left out.

**Not fixed yet.** Left to try: drop such a record only if the old index still knows its id as dropped. To drop every stray could delete a last copy
after a lost pool.

Its case is `test/open/3309b-a-stray-of-the-last-releases-drop-comes-back.py`.
