# 440: Real logs and reports were joined, split or skipped

**Found by** a model that tried the importers on samples of its own, before the last round.

**How it showed.** Forty files gave wrong results. Crashes were named by Rust's panic machinery, Go's `runtime.raise` or a logger, and so joined. One
crash split on a `__*_chk` frame, a hash or a system library's offset. libFuzzer's reports were not seen, and scanners did not meet on a GHSA id.

**Cause.** The reader knew AddressSanitizer on C and C++, and little else.

**Fix.** The rework of the importers for 0.3.0 mended these, and all the files give their right results now. To check the kinds and not the files,
five new programs were built: 80 cases in C and C++ with gcc 12 and clang 14, 17 in Go and 11 in Rust with two builds each.

Go and Rust with a stack agreed throughout. C and C++ showed the bugs 445 to 449, and one more. After a null pointer or a division by zero, clang's
UBSan reports the signal too, and checks one pointer twice, where gcc's prints one line. So one bug was up to three findings. Those later reports at
the same line are now a part of the first. AddressSanitizer's report of the signal stays a finding of its own, so that it meets builds that have no
UBSan.

**Test.** `TestTwoBuildsOfEachLanguage`, and `TestGccAndClangAgreeOnUndefinedBehaviour`, in which clang had `FPE ub.c dv < main` among others that gcc
lacked.

**Cost.** Many subjects of crashes differ from the last release's.

**What is left.** At `-O2` gcc folds functions with equal code into one, and its log then names the wrong one. No reader can undo that. With no stack,
Rust's `src/main.rs` and `/w/tub/src/main.rs` are two findings.

Topic: Importing
