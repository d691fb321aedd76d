# 123: `verify` erased the evidence of what it found

**Found by** a model that tested the operator's tools. With half of a log gone, `verify` exited 1, and then 0. It called a store with no index, or no `data/`, sound at
once, and a sound one damaged after a power cut.

**Cause.** It recovered the store as a start does: it cut the log, and deleted and rebuilt the index. And it compared the log with nothing that said how long it had been.

**Fix.** It opens every file read-only, beneath a `disk.Overlay`. Recovery runs unchanged, and what it writes goes to nameless temporary files. The log is compared with the
[receipt](301-a-store-knows-what-it-has-lost.md) and both copies of `mesh.state`. A gap beyond the receipt's end is a torn write, and no problem. A missing `data/`, lost records and, as a lead
suspected, a damaged agent's key are now reported.

A read-only mode inside the log and the index was rejected: it would be a second way to recover, which would drift from the first.

**Tests.** `TestVerifyFindsALossEachTimeAndChangesNothing` printed "verify calls it sound" in four of its five cases, and "verify changed the folder" in four.
`TestAPowerCutLosesNothingAndIsNoDamage` showed at its first run that a torn header of a new file needed the same excuse as a torn record.

**Cost.** Checking a store whose index must be rebuilt takes that much room in `TMPDIR`, and the next start rebuilds it again. The index is read without memory maps.

Topic: The store
