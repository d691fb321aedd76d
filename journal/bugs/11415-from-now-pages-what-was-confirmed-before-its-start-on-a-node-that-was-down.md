# 11415. `watch --from now` pages what the lab confirmed before its start, if its node was down then

A model found this on real processes. It is open. [Its case](../../test/open/11415-from-now-pages-what-was-confirmed-before-its-start-on-a-node-that-was-down.py) is expected to fail.

While a machine is down, the lab confirms ten bugs. Later the machine boots, and with its node it starts a pager for the first time, with --from now.
All ten stood before that start, and none has been seen since. All ten are paged.

**Promise:** --from now skips what stands at the first start. docs/triage.md excepts only an old bug that is seen again while the node is down.

**Cause:** internal/tools/notify/fromnow.go:skipPast asks what this node had accepted by then, and query/watch/position.go:goBackTo lets only a first fill
stand for what the lab had, and not a catch-up after a restart.

**Fix:** treat the catch-up as a fill is treated, and go by dates for what it brings.
With CONTROL the pager starts once its node is ready.

Topic: Watches and the pager
