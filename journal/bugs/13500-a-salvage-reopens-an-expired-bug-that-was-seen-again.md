# 13500. Under a total, `salvage` makes an expired fixed bug confirmed and open, also after a further cut, if one agent has seen it again; 0.6.0 does the same

A model found this on real processes. It is open. [Its case](../../test/open/13500-a-salvage-reopens-an-expired-bug-that-was-seen-again.py) is expected to fail.

Under a total, `salvage` brings back a fixed bug's sightings without its resolve, if one agent has seen the bug again since it expired. The bug then reads as confirmed and open, also after further cuts.

**Steps:** as 12206, but after the bug and its resolve have expired whole, one agent reports it once more. By the whole history, one witness is open.

**Promise:** (no wrong answer), and docs/expiry.md (what a resolve undid stays undone). 0.6.0 does the same; the code before fc166915 did not, but had 13352.

**Cause:** internal/store/lapsedfindings.go:askLab takes a finding that the lab has for one whose resolves it has too. That is not so of one that expired and began again.
No small fix is known: the lab cannot tell this from 13352. CONTROL leaves out the new sighting.

Topic: Backups and exports
