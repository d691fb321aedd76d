# 805. A crate fetched by git was taken for the program

**Found by** a model that tested the clients. Two callers' bugs were one finding, and since [755](755-vendored-build-splits-one-crash.md) a vendored build gave another.

**Cause.** Cargo's `git/checkouts` was not among the folders of libraries.

**Fix.** It is, and so is any registry's cache, wherever Cargo's home lies. With no debug data the site's path now starts inside the crate, since its folder was a commit, a name, or a name and version.

**Test.** `TestAFetchedCrateNeverNamesAPanicAlone`, which fails without the fix.

**Cost.** Those subjects and runs change.

Topic: Importing
