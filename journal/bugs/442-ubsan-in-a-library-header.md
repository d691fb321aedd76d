# 442: Different bugs inside a library's header were one finding

**Found by** a model that tested the importers.

**How it showed.** Two functions each took `&v[0]` of an empty vector. With no stack both were `reference-binding-to-null-pointer stl_vector.h:1124`.

**Cause.** The site of the check named the fault, whoever's code it was.

**Fix.** The rework for 0.3.0 refused a site in the C++ library. Boost, Eigen and any other installed header still joined bugs, so those are refused
too. With a stack, such a library could fill all three frames. Now up to three of its frames come before three of the program's. Leaving them out
would have joined all the bugs that one harness finds in a header-only library.

**Test.** `TestNeighbours`, "a line of an installed library" and the next. Without the fix: `division-by-zero any.hpp:9`, and `SEGV l.h w < x < y`.

**Cost.** Such subjects change. A copy of a library inside the project counts as the project's own code.

Topic: Importing
