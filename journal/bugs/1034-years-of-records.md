# 1034. Years of records slowed every change

No record is ever dropped. A year of weekly new keys for 4,000 agents makes 208,000. Each command of the authority checked all of their signatures, one by one on one core, and each change had every node write them all again.

| Three nodes with 208,000 records, on eight busy cores, one run | Before | After |
| --- | --- | --- |
| `revoke agent` | 13.9 s | 2.6 s |
| A peer's CPU for that change | 1.37 s | 0.72 s |
| What it writes | 32 MB | Only the newest records, at most 2,048 |
| An empty node's memory; at its peak | 199; 385 MiB | 205; 275 MiB |

**Signatures** are checked 256 at a time with the library's batch equation, on all cores. A batch that fails is checked one by one, as before, so a forger gains little and the sound records beside a bad one are kept.
The command could have skipped the enrolments that later ones replace. We kept them: a revocation's `Follows`, and a founder's rights, are worked out from those too.

**The file.** At level 3 new records gather in `records/recent`. We first did the reverse, and moved old enrolments out of `learned`. Then a copy of `learned` alone no longer carried the bulk of a lab's records, which
the case for this bug relied on, and so might an operator.

**What is left.** Each change still builds the whole view again, which holds up a publish for about 0.4 s at this size, and a record takes about 1 KB of memory. A node that lacked all 208,000 took 61 s to get them from a peer, since it builds a view for each frame.
A recent bundle avoids that. Later, [views came to share](../design/views-that-share.md) what a change leaves alone.

`TestAChangeDoesNotRewriteYearsOfEnrolments` cuts the power at each step of both kinds of save.

Topic: The store
