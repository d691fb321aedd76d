# 772. gcc's crashes in static functions of `Png` and `Gif` can be one finding, though clang has named both

**Found by** the model that fixed [770](770-static-function-beside-public-ones.md), by reading what was left.

**How it shows.** The node holds clang's reports of static `Png::get` and `Gif::get`. The lines move, and gcc reports each for the first time. Both are `get`, with a count of 2. clang's findings are not touched.
Namespaces in lower case do the same if clang gives no columns.

**It stayed open at first.** clang prints these as it prints two methods. If they are methods, gcc's two reports are of a third function that has moved, and must be one finding ([750](750-static-function-beside-methods.md)).

**What was tried.** Counting every scope that only clang has given as possibly static parts the two. But with real logs it split that third function into `get`, `get@7` and `get@8`, and methods are the more common.
One report of gcc's at the lines of either of clang's ends the guess.

Two more differences showed in a dry run, both in a class that only its own file can use.

| Difference | State |
| --- | --- |
| gcc spells a conversion `operator long unsigned int`, and clang `operator unsigned long`. | Fixed for `short`, `long` and `long long`, which changes those subjects and runs. `TestAConversionToAnIntegerHasOneSpelling` fails without it. gcc also keeps a typedef such as `size_t`, whose meaning the log lacks: that has a case. It writes `__int128 unsigned` too. |
| gcc's frame for the class's own `operator new` is left out of the subject. | Open, with a case. Keeping such frames would also keep a program's global allocator wherever a build prints no parameters. Leaving out clang's would join the crash with its caller's. Neither was built. |

**Closed** by [naming a crash by its log alone](../design/names-from-the-log-alone.md), for the conversion and `operator new`. gcc's two `get` are still one finding: that is 449's pair, which [no log can tell apart](../design/what-a-log-cannot-say.md).

A later attempt to refute that [failed too](449-gcc-and-clang-split-a-crash.md#another-attempt-to-refute-it). gcc's `open` at a new line is `pcx::open` in one history, and `tga::open` after an edit in the other.

Topic: Importing
