# 465: gcc and clang split a recursion

**Found by** a model that read the fixes, in code that was not yet released.

**How it showed.** A recursion of `png::parse` and its static helper was `png::parse < walk` by gcc, and `parse < png::walk` by clang.

**Cause.** Since [449](449-gcc-and-clang-split-a-crash.md), the outermost frame says the namespace. A recursion's functions are in order of name, so the last may be the static one, which gcc prints with no scope.

**Fix.** If a recursion's functions give just one namespace, those with no scope are put in it before they are sorted.

**Test.** `TestARecursionThroughAStaticHelperIsAlikeForBothCompilers`, which got `png::parse < walk`.

**Cost.** A global function in such a recursion is named as if it were in the namespace.

**What is left.** A static helper of `png` is still split when its caller is in `png::detail` or in a nested class such as `png::Row::It`, and in a recursion through two namespaces. Dropping the scope below any inner one would join `png::parse` and `png::detail::parse`, which gcc tells apart.
