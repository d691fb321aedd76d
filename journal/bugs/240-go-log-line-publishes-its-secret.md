# 240: A Go program's log line published its secret

**Found by** a model that tested the importers, in code that was not yet released.

**How it showed.** `log.Panicf("fatal error: %v", err)` put the error's words, a password among them, in the subject, and a database's URL in the body.

**Cause.** `fatal error:` matched anywhere in a line, and whatever followed became the kind.

**Fix.** The work on [236](236-own-log-line-taken-for-a-fault.md) had mended it before this case was run again: only messages that Go's runtime is known to write are kept, and any other is `fatal-error`.

**Test.** `TestNeighbours`, "the program's fatal error, and a panic".

**Cost.** None beyond that of 236.

Topic: Importing
