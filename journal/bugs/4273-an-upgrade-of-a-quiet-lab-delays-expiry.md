# 4273. An upgrade of a quiet lab delays expiry

Found by a model that tried to break the second round of fixes, before any release had them. Claims that were due stay for up to `--at-least`, once.

**Cause.** An upgraded node has no record of the time since its last claim.

**Fix.** Not fixed yet. Left to try: start from the time at which the old release last ran, or show the delay in the status.

**Test.** `test/open/4273-an-upgrade-forgets-a-quiet-spell.py`, which is expected to fail.
