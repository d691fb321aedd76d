# 893. An inlined crate made the program's own crate a library

> Superseded in part by [Where its bug is in doubt, a crash's name splits](../design/in-doubt-a-name-splits.md).

**Found by** a model that tested the fix for [804](804-stackless-panic-in-a-crate-joins-bugs.md), which caused it. With no debug data, one panic in a dependency's inlined function was a finding for each binary that reached it.

**Cause.** The top frame was taken to be of the site's crate. After inlining it is the caller's.

**Fix.** The top frame's crate is a library only if the site's folder holds its name, dashes and case aside, as `xml-rs` holds `xml`. The first fix minded the case, so the crate `Inflector` lost its caller from the name.

**Test.** `TestAnInlinedCrateNamesTheSiteAndLeavesItsCallerThePrograms` and `TestACratesFolderMayHaveCapitals` fail without the fix.

**Cost.** Those subjects and runs change.

**What was left**. If the caller is another dependency, or the folder has another name, three frames of a dependency name the panic, and its callers' bugs join, as before 804.
Such a log has the very form of the one above: nothing in it says whose crate the caller is. A build with `-g` says.

**Closed as a limit.** [No log can tell](../design/what-a-log-cannot-say.md), so `--library` says.

Topic: Importing
