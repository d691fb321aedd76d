# 895. Static and shared builds split one crash

**Found by** a model that tested the fix for [802](802-system-library-symbols-join-bugs.md), which caused it. A fault in a project's own library, built without `-g`, is `byte < header < parse < main` if shared and `byte < header < parse` if static.

**Cause.** A shared object with no lines is taken for a library, and its callers join the name.

**No fix was tried.** Its frames have the form of a system library's. The folder could tell some apart, but ThreadSanitizer prints none and package managers use many.

**Why 802 stays.** Without it, different bugs that pass through zlib or libxml2 corroborate each other in ordinary builds. This one only counts too low, and only in a build without the `-g` that the manual asks for.

**Closed as a limit.** [No log can tell](../design/what-a-log-cannot-say.md), so `--own` says.

Topic: Importing
