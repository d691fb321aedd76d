# 160. Rekeying by the guide resets a node's settings

Found by a model that read the fixes and tried to break them. The new bundle has a fresh `settings.toml`, and the guide copies it over the node's folder. With `host` lost, two nodes of one machine pass for two hosts, and a 201 has both copies on that machine. The guide now says to carry the settings over, which is no fix.

**It is open.** Its case is in `test/open`. No fix has been tried.
