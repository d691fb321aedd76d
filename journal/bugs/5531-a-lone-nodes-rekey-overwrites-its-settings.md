# 5531. The remedy for a lone node's key overwrites its settings

Found by a model that tested from outside. An operator who followed the error for a damaged `node.key` lost the node's `settings.toml`.

**Cause.** The advice was to copy the whole bundle of a new founding, which has that file.

**Fix.** The error says to leave that file out, as the manual does. The bundle keeps it, since a new founding may have other addresses.

**Test.** `TestAKeyWithADamagedEnrolmentStopsTheNodeWithItsRemedy`.

Topic: Running a lab
