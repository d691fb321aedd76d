# 701. Some Rust frames had two names, or lost their file

**Found by** a model that read the fix for [250](250-output-after-a-stack.md), and saw two of them once each. Another built them with rustc 1.95, in both manglings and with short and full backtraces, and found two more.

| Frame | Named | Cause |
| --- | --- | --- |
| A method of `fn(usize) -> u8` | `fn(usize)__u8::P::go`, `fn(usize)_.>_u8::P::go`, or `<fn(usize) .>`, which joins all the type's methods | The older mangling writes the arrow as `.>`, which was taken for a bracket. |
| Of a tuple | `(u8,_u16)` or `(u8,u16)` | It has no spaces in lists. |
| Of `&dyn Fn(usize) -> u8` | With or without `+Output_=_u8` | It puts associated types after the arguments. |
| In an included `gen.in` | With no file | To keep the program's output out, only known endings were taken for a source. |

**Fix.** Both manglings get one spelling. A source may have any ending if it starts with a folder, and has a line and a column. The 28 logs of seven bugs now give seven names.

**Test.** `TestBothManglingsGiveATypeOneName` and `TestAnIncludedFileOfAnyNameIsARustFramesSource` got the names above without the fix.

**Cost.** Those subjects change, and their runs with them.

Topic: Importing
