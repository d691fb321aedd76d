# 11604b. If every caller gives up within 30 s, a new node goes on passing publishes to a peer whose disk hangs, and none is taken

A model found this on real processes. It is open. [Its case](../../test/open/11604b-impatient-callers-never-move-a-new-node-off-a-hung-disk.py) is expected to fail.

A new node passes calls to a peer, and that peer's disk hangs. Three other peers are sound. Every caller gives up after 10 s, and no publish is ever taken. It needs loop devices and fsfreeze.

**Promise:** a new node "passes calls to a ready permanent node", and another peer takes over from one that fails (docs/reference/api.md).

**Cause:** internal/guest/guest.go leaves a peer only once a call has waited its whole 30 s, and not if the caller has gone before then.
With CONTROL callers wait for 60 s.

Topic: The API, clients and the page
