# 490. Two bugs that clang names apart can become one finding

**Found by** a model that read the fix for [449](449-gcc-and-clang-split-a-crash.md), which caused it. One file had a static `png::peek` and a static `gif::peek`. After one gcc log of each, clang's crash in `gif::peek` was published as `png::peek`, making one finding of 4.

**Cause.** gcc prints both as `peek`, so its report of the second joined the first's finding. That one report, at the same line, then outweighs clang's proof that the functions differ (`importer/twins.go`).

**It is open.** Its case is in `test/open`, and needs both compilers. No fix has been tried. The fix for 449 stays for now: that bug split any static function in a namespace, and this one needs two of one name in one file.
