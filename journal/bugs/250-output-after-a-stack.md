# 250: Output after Rust's full backtrace was published as frames

**Found by** a model that tested the clients.

**How it showed.** A stripped server ran with `RUST_BACKTRACE=full`. A thread panicked, and the server went on logging `request N: login ada password=hunter2`.
Every node got the subject `srv panic m.rs:3 password=hunter2 < password=hunter2 < password=hunter2`. With symbols, the lines were in the body.

**Cause.** A full backtrace has no last line, so it stayed open, and any later line with the next number and a colon was a frame. Go's main goroutine and gcc's UBSan have no
last line either. In all three, a stack that stayed open took lines with less than the whole form of a frame.

**Fix.**

| Stack | Now |
| --- | --- |
| Rust | A frame has an address if the first had one, and the rest of its line is one symbol. One with no address is a path with `::`, or has no more words before it than `stack backtrace:` had. |
| Rust's `at` line | It names a source file, and has no more words before it either. `connected at ada:secret@db:5432` had passed for one. |
| Rust with no backtrace | The note on `RUST_BACKTRACE=1` ends the report. |
| Go | `main.main` or a package's `init` ends it. Any other goroutine ends with `created by`. |
| UBSan | A frame that does not follow another must give a source or a module. |
| Any | A frame in which nothing was understood is `<unknown>` in the body. |

Rust writes a frame in several pieces, so another thread's output can land inside one. That frame is no longer taken. If the next then comes while the name is unsettled, the report is refused.

**Weighed and dropped.** Ending every stack at its first foreign line, or after some number of them: Rust reads debug data between two frames, a busy server logs a great deal
meanwhile, and a stack that is cut there splits a finding. Ending it once four of the program's frames are known: a stripped stack never has them.

**Test.** `TestOutputAfterAStackIsNotPublished` puts nine forms of output after eight reports, and `TestOutputInsideABacktrace` puts some inside. Without the fix they got
`panic m.rs:3 m::parse < m::main < password=sesame` and `division-by-zero a.c:1 sesame < sesame < sesame`. We also ran seven real panics in seven builds of rustc 1.95, short and full. None leaked, and none was refused.

**Cost.** A backtrace with a torn frame is refused, where it gave a wrong name. Output with the very form of the next frame, such as one bare word that runs into a symbol, still cannot be told from it.

Topic: Importing
