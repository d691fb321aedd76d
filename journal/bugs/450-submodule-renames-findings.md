# 450: Listing a submodule renamed every finding

**Found by** a model that tested the importers.

**How it showed.** With `--project png`, a report that also listed `ext/zlib` gave `git.example/org/png/src/a.c` where another gave `src/a.c`.

**Cause.** With several repositories, each whose address was not the project's spelling went before the path.

**Fix.** The project is the checkout of its name, else the outermost one, else the report's root. Checkouts inside it are its folders, so the
submodule's own files meet too, as `ext/zlib/z.c`. Only checkouts beside it keep their addresses.

**Test.** `TestListingASubmoduleRenamesNothing`, in 12 combinations of mapping, base and name. Without the fix the paths began with the repositories'
addresses.

**Cost.** Those subjects change.

Topic: Importing
