# 803. Recursions through a library were one finding

**Found by** a model that tested the clients. Two types whose `MarshalJSON` called `json.Marshal` on themselves were named by three functions of `encoding/json` alone.

**Cause.** The functions that recur were sorted by name and cut at three, whoever's they were.

**Fix.** Three of the libraries' come first, and then three of the program's, as in [802](802-system-library-symbols-join-bugs.md). If only a library recurs, the program's calls below it follow.

**Test.** `TestARecursionThroughALibraryIsNamedByTheProgramToo`, which fails without the fix. Real Go builds, optimised and not, gave one name each for a recursion through `encoding/json` and one inside `encoding/xml`.

**Cost.** Those subjects and runs change. The sanitizers print only the top of a stack, so there a recursion wholly inside a library is named by the library alone.

Topic: Importing
