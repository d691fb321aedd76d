# 4753. A rerun with `--latest` leaves the hold of a folder of one snapshot

Found by a model that tried to break this release's fixes. It had read everything, and warned.

**Cause.** The two kinds of restore name their holds differently.

**Not fixed yet.** Left to try: name a hold by the snapshots that are read.

Its case is in `test/open`.
