# 465: gcc and clang split a recursion

**Found by** a model that read the fixes, in code that was not yet released.

**How it showed.** A recursion of `png::parse` and its static helper was `png::parse < walk` by gcc, and `parse < png::walk` by clang.

**Cause.** Since [449](449-gcc-and-clang-split-a-crash.md), the outermost frame says the namespace. A recursion's functions are in order of name, so the last may be the static one, which gcc prints with no scope.

**Fix.** If a recursion's functions give just one namespace, those with no scope are put in it before they are sorted.

**Test.** `TestARecursionThroughAStaticHelperIsAlikeForBothCompilers`, which got `png::parse < walk`.

**Cost.** A global function in such a recursion is named as if it were in the namespace.

**Nested classes and inner namespaces.** A static helper of `png` was still split when its caller was in `png::Row::It` or `png::detail`, and in a recursion through two namespaces. A method's namespace now
leaves out every class with a capital. `TestAStaticHelperOfANestedClassIsAlikeForBothCompilers` got `png::peek < png::Row::It::next < main` without that.

Dropping the scope below any inner namespace would have joined `png::parse` and `png::detail::parse`, which gcc tells apart. So the other two meet by their lines, as [449](449-gcc-and-clang-split-a-crash.md#comparing-reports) tells.

Topic: Importing
