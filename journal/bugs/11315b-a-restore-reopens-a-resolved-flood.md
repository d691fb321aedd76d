# 11315b. A restore reopens a resolved bug if a cut had thinned its more than 128 old plain sightings before the resolve

A model found this on real processes. It is open. [Its case](../../test/open/11315b-a-restore-reopens-a-resolved-flood.py) is expected to fail.

A lab is backed up. A drop thins Ann's 200 sightings of a bug, which is then resolved. The operator restores that backup, as after a loss. The bug reopens, and no later cut closes it again.

**Promise:** "Claims that are restored into a lab with a policy expire again" (docs/expiry.md), and the lab had held those sightings before the fix. Nobody has seen the bug since.

**Cause:** internal/retention/marking/deciders.go keeps all of a finding's standing sightings only up to mostPlain (128) old plain ones. Past that it keeps the ends and those that now reopen it.
internal/publish/resolve.go:fillResolve lists only what is still held, so whatever had expired reads as a regression.
With CONTROL the bug is resolved before the drop.

Topic: Backups and exports
