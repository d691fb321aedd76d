# 5531. The remedy for a lone node's key overwrites its settings

Found by a model that tested from outside. An operator who followed the error for a damaged `node.key` lost the node's `settings.toml`.

**Cause.** The advice was to copy the whole bundle of a new founding, which has that file.

**Not fixed.** The manual says to leave that file out, and the error does not yet. The bundle needs it, since a new founding may have other addresses.

Its case is `test/open/5531-a-lone-nodes-rekey-overwrites-its-settings.py`.
