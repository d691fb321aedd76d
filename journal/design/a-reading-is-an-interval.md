# A reading of a clock is an interval

Bugs 7202 and 7002.

## The problem

In a starved lab of 1,000 nodes with one clock, every node logged that it was 5 to 23 s ahead of [the lab's time](the-labs-time.md), and would have dated claims by that.
A reading is at most 12.7 s old when it is passed on, so delays on hops alone could not give 23 s. That was our first guess, and only a third of the answer.

## Three causes

| Cause | How we knew | Fix |
| --- | --- | --- |
| A Hello was taken to be at most 200 ms older than the node's own. A starved node makes its own long after the peer's has come. Every reading in it then seemed behind by the stall, and new. | In the simulation, a dialler that stalled for 6 s dated claims 6.001 s early. | A link records when its handshake began, which is before any Hello. |
| A hop's delay was allowed for only if it put the reading exactly on the reader's own time. With clocks a little apart it does not, and the delays add up. | In the simulation, with clocks 400 ms apart and 2.8 s on each hop, a right clock dated claims 6.4 s early. | A reading's age bounds all its trips. The vote takes the point of that interval which is nearest to the node's time, unless even that is over 5 s off. |
| The monotonic clock was read as an input began, and the wall clock later, at each use. A stall between them looked like a fast clock. The node warned of it, and told its peers that all other clocks were behind. | By reading. The simulation has no time inside an input. | Both are read once, together. |

We did not run the lab of 1,000 again, so we do not know each cause's share there.

## Options for the interval

| Option | Verdict |
| --- | --- |
| Send each reading's width | Not built. It doubles the bytes of a heartbeat's readings, and the age is already a bound. |
| Always vote for the nearest point | Not built. A clock that is an hour fast would take each reading's latest end, and date claims ahead by its age. |
| **The nearest point if that is within the tolerance, and else the earliest** | Chosen. The reference is the time by which the node already dates, so one that has been outvoted stays so. |

The cost: a fast clock is outvoted only once it is ahead by 5 s and the age of the readings. No count depends on that now that [a resolve lists what it closes](a-resolve-lists-what-it-closes.md).

Topic: Claims and records
