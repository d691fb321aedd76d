# 449: One crash was two findings, for gcc and for clang

**Found by** a model that tested the importers.

**How it showed.** gcc printed `peek`, `get` and `operator()` where clang printed `png::peek(char*, int)`, `(anonymous namespace)::Reader::get(int)`
and `decode(int)::$_0::operator()(int) const`. Their versions also word running out of memory differently.

**Cause.** gcc records no linkage name for a function that only its own file can call, so its log has no scope to give.

**Fix.** clang's scope has to go wherever gcc's may be missing. For anonymous namespaces, lambdas and local classes the signature says so. For a
`static` function it does not, and no choice is free. If clang's `png::peek` is to meet gcc's `peek`, then so does clang's `gif::peek`.

| Option | Joins | Splits |
| --- | --- | --- |
| Keep scopes, as before | Nothing | Every stack with such a function, by compiler |
| Drop all scopes | `Row::at` with `Col::at`, and `png::decode` with `gif::decode` | Nothing |
| Drop them, and add lines | Nothing | Every C++ crash, at each edit above it |
| Drop a namespace only where the function could be static (kept) | Two functions of one name, in files of one name, with the same callers from inside those files | A static operator, or function in a namespace that is taken for a class, or one called through a pointer from another file |

A function that another file calls is not static, so it keeps its scope. A scope is a class if it has a capital or template arguments, or the function
is `const`, a constructor or an operator.

A bare `operator()` would join all of a file's lambdas that a thread or `std::function` calls, as gcc's logs already did. Those gain their line.
Thunks, which only one compiler shows, are left out.

**What did not work.** The first version took every lower-case scope for a namespace. A further program showed that this joined `jar::row::at` with
`jar::col::at`, which is ordinary style. An inner scope now counts as a class unless it has a name such as `detail` or `v2`. That splits the static functions
of other nested namespaces, as they were split before.

**Test.** `TestTwoBuildsOfEachLanguage`, on 16 bugs of `urn.cc`. Of that program's 27, 14 had different names under gcc `-O0` and clang `-O1` before,
and none has now. The names that older tests expect lost their namespaces, and the exception for gcc in `kiln` is gone.

**Cost.** Most subjects of C++ in a namespace change. The join in the table's last row is new for functions that are not static, and for methods that
are not `const` in lower-case classes outside any namespace. A lambda that a library calls starts a new finding when its line moves. A copy that is cut just below
the third frame can lose that frame's namespace.
