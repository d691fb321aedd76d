# 236: A program's own log line was published as a fault

**Found by** a model that tested the importers.

**How it showed.** A Go service logged `server.go:42: runtime error: index out of range [5] with length 3 (user ada, cookie Zq81xKw7)`. It became a
finding of UBSan, with the whole line as its body.

**Cause.** Any text after `NAME:NUMBER: runtime error:` was UBSan's message. Looking for the same mistake found it three more times: after `panic:
runtime error:`, after `fatal error:`, and after any `ERROR: SomethingSanitizer:`. For Go the program's words even became the kind, in the subject.

**Fix.** Each of those now has a list of what the tool really writes, and only the part that matches is published. UBSan's list was checked against
the format strings in gcc 12's library, and against what gcc and clang printed for 24 bugs. An unknown message at a C file's line and column is
refused by its line, so a new check is not lost in silence. An unknown message of Go is named `panic` or `fatal-error`.

**What did not work.** The first version wanted the whole rest of the line to match, and refused a true report with other text after it. Files saved
with a changed line showed that. After a column, which loggers do not print, the known start is now enough.

**Test.** `TestNeighbours`, from "the program's own errors" on. Without the fix: `index-out-of-range s.go:42`, `division-by-zero-for-sesame db.c:4`
and `sesame mill.go mill.Grind < main.main`.

**Cost.** A check that a later UBSan adds needs a line in `undefinedMessages`.

Topic: Importing
