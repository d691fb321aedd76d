# Telling a watch that a finding has expired

**Problem.** A finding that `watch --state` had reported expired, and was found again. Neither was reported: the node said nothing of the
fall, so the pager took the second rise for one that it had already sent. `TestAWatchReportsAFindingThatExpiresAndReturns` waited a
minute for the fall on 6bb436f, with the pager running and with it stopped.

A watch is only a position. It works out how a finding stood before each claim or record, from the index. A drop takes away the very
rows and text from which the fall would be worked out.

| Option | Why not |
| --- | --- |
| Each watch remembers what it has reported | Memory follows the reader, up to every finding for `min_count=1`, and is lost on a reconnection. |
| Tombstones with each dead finding's numbers and text | Most findings have a count of 1 and die, so a drop would write back much of what it frees. Each new kind of threshold needs another number. |
| Send the falls from the marking, before the drop | A claim can be spared until the last moment, and the fall would be false. |
| End every watch with 410 at each drop | Right for the pager, but a plain `watch` stops, and no `fell` is sent. |
| Keep a bound on the counts of the dead, and skip the work when the threshold is above it | The cheap bound is the number of enrolments, which copies of one run push over `--keep-count`. It would seldom apply. |
| **Pin the moments on both sides of the drop** | Chosen. |

None of the others was built; they were ruled out by reading.

**How it works.** The turn that commits a drop pins the state before and after it, if any watch is open. A watch's position holds how
many claims had been dropped. One that finds a different number goes on in the earlier state up to its end, with the usual code, and
then compares the two states for each finding that could meet its threshold. The pins go when every open watch has passed, or after 5 s
in which none has used them, because the room is not taken back meanwhile. A lab with no watch pins nothing.

That also removed two special cases, in which a watch met a thinned finding and had to guess whether its reader had been told of claims
that were gone. It covers `cited` too, which a drop can lower in a finding that stays.

**Cost.** A watch that was disconnected during a drop now always gets 410, where it used to go on if it had missed no dropped claim. That
going on was the wrong answer. The pager starts afresh and asks after what it remembers.

**A wrong guess.** I first forgot that a client resumes from its last *event*. A quiet watch would have passed the drop on the node, and
still got 410 at its next reconnection, days later. The position is now sent after a heartbeat whenever it has moved.

**Exports** had the same shape of fault: a drop overtook a slow one, which ended with exit 0 and 590 of 6,020 claims. Pinning would let one slow
reader hold a full disk full, so an export counts the claims that it has yet to reach, and fails when that number falls.

Topic: Expiry
