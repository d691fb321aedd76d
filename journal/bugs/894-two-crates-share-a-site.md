# 894. Panics in two crates were one finding

**Found by** a model that tested the fix for [805](805-git-crate-joins-and-splits.md), which caused it. With no debug data, inlined panics at `rows/src/lib.rs:2` and `fonts/src/lib.rs:2` were both `src/lib.rs:2 app::main`.

**Cause.** The site lost its crate's whole folder, and inlining had removed the crate's functions.

**Fix.** Where the top function is not the crate's, the site keeps the crate's name, with no version or commit.

**Test.** `TestAnInlinedCrateNamesTheSiteAndLeavesItsCallerThePrograms` fails without the fix.

**Cost.** Those subjects and runs change. A crate from git has its repository's name there, so by reading, a vendored build names it otherwise if the two differ.

Topic: Importing
