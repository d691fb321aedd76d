# 13501. Under a total, an interrupted `salvage` that is run again waits 3 s for each far finding while the lab refuses reads, and then reopens fixed bugs; 0.6.0 takes 1 s in all

A model found this on real processes. It is open. [Its case](../../test/open/13501-a-salvage-that-is-run-again-takes-3-s-for-each-far-finding.py) is expected to fail.

Under a total, a `salvage` that is run again after it was interrupted waits 3 s for each far finding, while the whole lab refuses reads. It then sends them all, and reopens fixed bugs.

**Steps:** a retired machine holds 12 findings that have since expired whole, and old repeats of a bug that is still live. Its salvage is killed once the lab holds
its reads, and is run again. With 10,000 far findings that would take over eight hours, with no read answered. CONTROL does not interrupt it.

**Promise:** `salvage --help` (salvaging twice changes nothing), and

**Cause:** cmd/echomem/salvage.go:mayHold reads each finding with the session's client. The first run's hold makes that read 503, which is retried for `patience`, and then taken for "the lab has it".
Fix (tried: 0.5 s, and nothing reopens): read with s.node.With(client.Stale()), which a hold does not refuse. Better still, end the salvage on any error but 404.
0.6.0 takes 1 s, and reopens the bug as in 12206.

Topic: Backups and exports
