# 12103c. In a statically linked Go program, different bugs beneath one cgo call confirm each other if both fault in `memcpy`

A model found this on real processes. It is open. [Its case](../../test/open/12103c-faults-in-a-static-memcpy-beneath-cgo-confirm-each-other.py) is expected to fail.

A statically linked Go program calls C through cgo. Two agents hit two different bugs, in read_palette and in read_title, and each passes a bad pointer to memcpy.
Both fault at one address in memcpy, so they get one subject, and count 2.

**Promise:** where the bug is in doubt, different bugs do not confirm each other.

**Cause:** internal/tools/importer/crashlog takes the signal's `PC=` for the top frame, and Go's report has no frame of C by which to tell a library's helper.
With CONTROL each bug faults in its own function.

Topic: Importing
