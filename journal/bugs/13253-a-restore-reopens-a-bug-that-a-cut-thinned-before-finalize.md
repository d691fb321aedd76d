# 13253. A restore reopens a resolved bug that a cut thinned before feature level 6

A model found this on real processes. It is open. [Its case](../../test/open/13253-a-restore-reopens-a-bug-that-a-cut-thinned-before-finalize.py) is expected to fail.

Sightings that a cut of level 5 thinned come back at level 6 from a backup, and reopen a bug that was resolved at level 6.

**Promise:** the changelog, "a late or retracted resolve, a returning node or a restore no longer changes whether it is open";

**Cause:** a resolve lists only the sightings that are held (internal/publish/resolve.go:listed), and level 6 does not give back what earlier cuts took. 0.6.0 does the same.

**Fix:** say in the changelog that this holds only for findings that no earlier cut has thinned.
With CONTROL the lab is finalized before the cut.

Topic: Backups and exports
