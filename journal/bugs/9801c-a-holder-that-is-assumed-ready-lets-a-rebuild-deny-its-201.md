# 9801c. A rebuilding node gives 404 for its own 201 if the other holder was wiped and started with `--assume-ready`

A model found this on real processes. It is open. [Its case](../../test/open/9801c-a-holder-that-is-assumed-ready-lets-a-rebuild-deny-its-201.py) is expected to fail.

Two nodes of five are cut off, and one gives a 201. It stops cleanly, the other is wiped and started with --assume-ready, and the split heals.
The first then rebuilds its index, and says 404 for its own 201, which its disk holds.

**Promise:** a restart never causes a wrong answer. docs/reference/api.md has a rebuild pass calls only if no other node may have lost its disk.

**Cause:** a node that is assumed ready owes nothing, so internal/mesh/coverage/verdict.go:WouldAdmit sees no disk that may have been lost.
With CONTROL the wiped node starts without that flag.

Topic: The mesh
