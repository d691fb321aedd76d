# 748. Go bugs that faulted deep in a library were one finding

**Found by** a model that tested the clients. Two queries of different nil `*sql.DB` were named by three frames of `database/sql` alone.

**Cause.** Only installed C and C++ headers were known as libraries whose callers name a fault too.

**Fix.** So are Go's other standard packages, fetched modules and fetched crates.

**Test.** `TestAFaultInALibraryIsNamedByItsCallersToo`, which fails without the fix.

**Cost.** Those subjects and runs change. A bug of the library itself is now a finding for each of its callers, as with headers.

Topic: Importing
