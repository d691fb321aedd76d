# 804. A panic with no stack at a fetched crate's line joined bugs

**Found by** a model that tested the clients. Two callers' bugs were `panic rows-1.0.0/src/lib.rs:3`, with count 2.

**Cause.** A site was refused in an installed header ([442](442-ubsan-in-a-library-header.md)), but the test did not know crates.

**Fix.** The site is judged as a frame is ([802](802-system-library-symbols-join-bugs.md)). A release build's stack has no sources and joined such bugs too. There, a site in a crate makes the top frame's crate a library.

**Test.** `TestAFetchedCrateNeverNamesAPanicAlone`, which fails without the fix.

**Cost.** Such a panic needs `RUST_BACKTRACE=1`. With no debug data its subject and run change.

Topic: Importing
