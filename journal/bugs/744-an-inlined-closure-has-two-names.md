# 744. A Go closure had two names, by whether its maker was inlined

**Found by** a model that tested the clients. A plain build gave `main.main.decode.rows.func1` and a debug build `main.rows.func1`, so one panic was two findings.

**Cause.** Go names an inlined closure after the function that it was inlined into, with the package and the numbering of that one.

**Fix.** The callers are taken out of the name where the stack shows that they are functions, and the closure is the first.

**Test.** `TestAClosureIsNamedByItsMakerWhereThatWasInlined`, which fails without the fix.

**Cost.** Those subjects and runs change.

**What was left.** The log lacks the rest: a closure's own number and package, and whether a part of its name that is not on the stack is a caller or a receiver. Dropping all three would join different closures of one function, and putting the line in their place would part every closure's crash when its line moves.

**Closed** by [naming a crash by its log alone](../design/names-from-the-log-alone.md). A closure whose maker may have been inlined is named as that maker's first.

Topic: Importing
