# 1001. Delay on links was taken for a wrong clock

## The problem

A model that overloaded a lab of 30 nodes on one clock saw nodes warn that their clocks were ahead, and sign claims up to 9 s in the past.
An observation that is backdated to before a resolve reopens nothing, so a regression was missed for good.

A reading of a peer's wall clock is behind by its time on the way. One hop is held to 4 s, under the tolerance of 5 s, and `TestASlowLinkIsNoWrongClock` checked just that.
But readings are passed on, and each hop added its delay. Two hops of 2.8 s put most of the lab 5.6 s behind, and the node obeyed that majority.

## Options

| Option | Result |
| --- | --- |
| Move each reading to the near end of its interval | Tried in a prototype. `TestAClockThatIsAYearAheadDatesNoClaim` failed. |
| Take a peer's clock to equal **this node's own** if the round trip explains the difference | The prototype. Right when all clocks are. By reading, a node whose own clock is wrong explains nothing, so delays still add up through it. |
| Bound the error by the reading's age, which covers all hops | Not built. An age also counts time spent at rest, up to 12.7 s, so one fast node could pull old readings to its own clock and pass them on. |
| Take any reading to equal **the time by which this node dates claims**, if the round trip explains the difference | Kept. That time is the lab's on a node that knows its clock to be wrong. |

The error that the rule can add is one round trip, at most 4 s, and only towards a time that the node already believes. It uses the last median and starts no vote, since a vote sorts every node's reading.

## The test

`TestDelaysThatAddUpOverHopsAreNoWrongClock` makes each hop towards one leaf take 2.8 s, with right clocks and then with the leaf's uplinks a year ahead. Before the fix the leaf dated claims 5.6 s early in both.
Applying the rule to the sender's reading alone passes both. It is applied to the others too, for two wrong clocks in a row, which no test reaches: the trees of 30 nodes are too shallow.

Topic: Clocks
