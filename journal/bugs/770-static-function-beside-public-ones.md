# 770. gcc's static function was confused with public ones of its name

**Found by** a model that worked on [750](750-static-function-beside-methods.md), and tried others of its kind against that fix.

**How it showed.**

| The node held | Then |
| --- | --- |
| gcc's reports of public `png::get` and `gif::get` | Three crashes in a static `get`, with a line added before each, were `get`, `get@7` and `get@8`. |
| `Reader::get` at line 4 | A static `get` that moved to line 4 joined it. So did a method that moved to the static function's line. |
| clang's static `Png::get` and `Gif::get`, and gcc's report of the first | Both were taken for methods, so gcc's crash at a new line was not in doubt, as in [490](490-two-static-functions-under-one-name.md). |

**Cause.** A signature does not say whether a function in a namespace is static. But gcc prints a scope only if it is not, and that was not used.

**Fix.** gcc gives no column. A frame with a scope and no column is public, as a method is. It meets a frame with no scope only if all the lines of the two reports agree.
Once a finding holds both forms, the guess was wrong, and every scope of that name counts again (`sanitizer/twin.go`).

**What did not work.** Going by the column alone brought 750 back where only clang had reported the methods. Parting the two forms outright would split by compiler wherever clang gives no column.

**Test.** `TestWhatGccPrintsWithAScopeIsNotWhatItPrintsWithout`. Its namespaces of gcc's and its two moves failed without the fix. The first row was also run on gcc's real logs.

**Cost.** For a static function that is taken for public, gcc's and clang's first reports meet only if the callers' lines agree too. What is left is [772](772-static-functions-in-capital-namespaces-join.md).

Topic: Importing
