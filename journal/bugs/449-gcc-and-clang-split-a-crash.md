# 449: One crash was two findings, for gcc and for clang

> Superseded in part by [Where its bug is in doubt, a crash's name splits](../design/in-doubt-a-name-splits.md).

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
| Drop a namespace only where the function could be static (kept at first) | Two functions of one name, in files of one name, with the same callers from inside those files | A static operator, or function in a namespace that is taken for a class, or one called through a pointer from another file |

A function that another file calls is not static, so it keeps its scope. A scope is a class if it has a capital or template arguments, or the function
is `const`, a constructor or an operator.

A bare `operator()` would join all of a file's lambdas that a thread or `std::function` calls, as gcc's logs already did. Those gain their line.
Thunks, which only one compiler shows, are left out.

**What did not work.** The first version took every lower-case scope for a namespace. A further program showed that this joined `jar::row::at` with
`jar::col::at`, which is ordinary style. An inner scope now counts as a class unless it has a name such as `detail` or `v2`. That splits the static functions
of other nested namespaces, as they were split before.

**Test.** `TestTwoBuildsOfEachLanguage`, on 16 bugs of `urn.cc`. Of that program's 27, 14 had different names under gcc `-O0` and clang `-O1` before,
and none has now. The names that older tests expect lost their namespaces, and the exception for gcc in `kiln` is gone.

**Cost of that version.** Most subjects of C++ in a namespace change. The join in the table's last row is new for functions that are not static, and for methods that
are not `const` in lower-case classes outside any namespace. A lambda that a library calls starts a new finding when its line moves. A copy that is cut just below
the third frame can lose that frame's namespace.

## The join was taken back

A second reader, also a model, held the table's last row against the rule that two bugs are never one finding. `png::parse` and `gif::parse`, both called by one
`load` in their file, had been two findings in the last release, and were now one.

No naming gives all three of these: gcc's `peek` meets clang's `png::peek`; `png::peek` stays apart from `gif::peek`; a name outlasts a moved line. gcc's `peek`
would have to equal both. Lines cannot be kept for doubtful frames alone, as clang prints a static function like any other, so every free function of C++ would
need one. A split loses a witness, and a join invents one, so the first of the three gives way, as little as it can.

A namespace is now said once, by the outermost named frame that has one, and frames above it in that same namespace go without. The usual static helper, called from its own
namespace, meets as `peek < png::load`. The name no longer depends on any frame below those in it.

**Test.** `TestNeighbours`, "one name in two namespaces", which gave the one name `parse < load`. One of `urn.cc`'s 16 bugs has two names again.

That left a static function split by compiler unless a named frame of its namespace called it. It also joined `Reader::get` and `Writer::get` of one anonymous namespace, which gcc prints alike.

## Comparing reports

The proof above is about names. Two reports can be compared with more than a name can hold, since each body has its frames' lines, and one file has one `peek` at line 18. So the importer lists the findings whose
subjects differ from a C++ crash's only in scopes, and reads their bodies (`importer/twins.go`, `sanitizer/twin.go`).

| The node has | The crash goes to |
| --- | --- |
| No finding of its name, and one whose function is at the same line, where one of the two reports has no scope | That finding |
| The same, with a report that prints the function as this one does, at any line | That finding, so a moved line changes nothing |
| A finding of its name, whose reports give another scope and never this one | Its name with the scope, as `Writer::get` |
| Anything else, or two findings that are equally like it | Its own name, as before |

We had refused to let a finding depend on what has arrived. But each row acts only where the name alone gives a wrong answer, so what has not arrived leaves things as they were. Counts are still a function of the claims.

**What did not work.** Publishing under both names joins `png::parse` and `gif::parse` under the bare one. Lines alone lose the finding at the first edit, hence the second row. Comparing only the first frame of a name
would join `x::get < png::get` with `x::get < gif::get`, so all are compared.

**Test.** `import-twins.txtar`, which without the fix had four findings for two crashes, and one for two methods. `TestSightingsThatDifferInScopesAreComparedByTheirFrames` has the near misses. Of the real logs of two builds
in `testdata`, imported in both orders, only `urn.cc`'s static function changed, from two findings to one.

**Cost.** One list for each C++ crash, and up to 1,000 claims of each similar finding. `--dry-run` shows the crash's own name, which may not be the one published. Which of two names a finding has depends on who came first.

That comparison put gcc's `Writer::get` in `Reader`'s finding, and caused [490](490-two-static-functions-under-one-name.md) and [493](493-a-logs-subject-changes.md). The fix for 490 replaced the table above, and mended all three.

## What was left

Two cases stayed open. In each, the logs lack what would decide it. We built each program below with gcc 12, and again with its two scopes changing places in the file. With the process id masked and addresses not randomised, `cmp` found the two whole logs equal.

**gcc's reports of two functions are one finding.** This is a crash in `Writer::get` of the first revision, and in `Reader::get` of the second:

    #0 0x555555555219 in get a.cc:5
    #1 0x55555555530a in main a.cc:8

The node holds the first revision's `Reader::get`, as `get a.cc:3` under `main a.cc:8`. One log must stay apart from that, and the other must join it, since a crash keeps its finding when its line moves.

**gcc's and clang's first reports split if the line differs.** This is a crash in `gif::peek` of one revision, and in `png::peek` of the other:

    #0 in peek a.cc:2
    #1 in main a.cc:4

The node holds clang's `png::peek(char*) a.cc:3` under `main a.cc:4`. Again one must join it and the other must not. Here we part them, since a join invents a witness. The same split comes of first reports that are imported before either has reached the other's node.

**Closed.** The split went with [naming a crash by its log alone](../design/names-from-the-log-alone.md), as did the comparing of reports. [No log can tell](../design/what-a-log-cannot-say.md) the joined pair from one function that has moved.

## Another attempt to refute it

By a model that had written none of the above. The ideas were reasoned, and not built. These two histories still look alike.

1. gcc prints `get a.cc:5` for `Writer::get`, and the lab holds `Reader::get` as `get a.cc:3`: two findings.
2. It is `Reader::get`, two lines lower: one.

| Idea | Why it fails |
| --- | --- |
| Read the scope from the program's symbols or sources. | A log is often imported where neither is, so its copy would get another subject, and count there. |
| Keep clang's scope, and join gcc's finding to it. | gcc's `get` joins both of clang's, and so they join each other. |

## A further attempt

By another model. Two logs of clang, as in this bug's case, do differ. So we built a naming that keeps the class of a method in an anonymous namespace. The case held.
But 7 of the 22 C++ crashes in `TestTwoBuildsOfEachLanguage`'s `kiln` and `urn` then had one name from gcc and another from clang, which dismisses a true witness in plain use. It was not kept. For gcc's logs both histories stand.

Topic: Importing
