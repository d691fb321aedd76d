# 892. A vendored build split a dependency's panic again

**Found by** a model that tested the fix for [806](806-checkout-below-vendor-is-a-library.md), which caused it. A goroutine of one module that panicked in another had four functions in its name in a plain build, and three in a vendored one.

**Cause.** A stack of libraries alone keeps three frames of each. Each module in the cache was a library, but all of `vendor` was one.

**Fix.** There, Go's frames are grouped by the first three parts of their package's path, which both builds print.

**What would not work,** by reasoning. One group for all modules would join the bugs of a program that is itself fetched.

**Test.** `TestADependencysGoroutineHasOneNameVendoredOrNot` fails without the fix.

**Cost.** Those subjects and runs change. A module with a shorter path may be several groups, and so have more frames in the name, alike in both builds.

Topic: Importing
