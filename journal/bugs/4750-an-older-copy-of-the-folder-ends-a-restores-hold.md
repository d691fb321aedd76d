# 4750. A rerun from an older copy ends a restore's hold

Found by a model that tried to break this release's fixes. The lab then served part of the first restore, with a fixed bug open.

**Cause.** A hold is named after its oldest snapshot alone.

**Not fixed yet.** Left to try: name it after its newest too.

Its case is in `test/open`.
