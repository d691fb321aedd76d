# 1200. Excerpts of a process that goes on after an error count twice (open)

Found by the model that fixed 740, as what that fix leaves. With `halt_on_error=0`, one process reports two bad accesses of one function. Two agents each import one report, and the count is 2. Importing the whole log first gives 1.

**Cause.** Only [leaks](names-from-the-log-alone.md) have their process's run. Any other report has its own.

**Why it is open.** An excerpt does not show whether its process went on. So every crash would need its process's run, and with it a read of its whole finding for the run that 1a5a7f9 gave. Even then, each crash that an old program imported second would count again.
That is commoner than excerpts of such a process. A node that could list a finding's claims by run would remove the first cost, and time the second.

At a fixed address, or with ThreadSanitizer, which prints none, two excerpts look like two containers (752). No fix covers those.
