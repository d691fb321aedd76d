# 755. A vendored build split a Go crash in a dependency

> Superseded in part by [Where its bug is in doubt, a crash's name splits](../design/in-doubt-a-name-splits.md).

Found by a model that read the fix for [748](748-faults-deep-in-a-go-package.md), which caused it. A dependency was known only by the version in its path, which a vendored build lacks. So one panic was two findings.

**Fix.** A Go file under `vendor/` and a host's name is a dependency's too. So is a crate's under `vendor/`, or in the cache of crates.io wherever that lies.

**Test.** `TestAVendoredLibraryIsNamedAsAFetchedOne`. Without the fix each name lacked the program's frames.

**Cost.** Those subjects and runs change.

**What was left**. A module that `replace` takes from a local folder looks like the program's own. That still splits a crash. A program built by `go install app@v` looked like a dependency too, until [806](806-checkout-below-vendor-is-a-library.md). Going back to three frames for all would join different bugs again, which is worse.

**Closed as a limit.** [No log can tell](../design/what-a-log-cannot-say.md), so `--library` says.

Topic: Importing
