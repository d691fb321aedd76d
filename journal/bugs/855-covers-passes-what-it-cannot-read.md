# 855. `covers` passed files that it had not understood

Found by a model that tested the fix for [199](199-unflushed-node-exports-nothing.md).

**How it showed.** An empty export covered one that was packed with xz, and a cut one covered a whole one. A file of one long line took quadratic time: 32 s for 64 MiB.

**Cause.** A file with no ids lacked nothing, and no trailer was read. The search for a line's end began again after each read.

**Fix.** Each file must have a header, and a trailer that counts its ids. An old file that is empty needs neither. The search goes on from where it was.

**Test.** `TestWhatANewExportLacks`. The first case passes. The time has no test.

**Cost.** An export over a file that is no export fails once, and keeps that file.

Topic: Backups and exports
