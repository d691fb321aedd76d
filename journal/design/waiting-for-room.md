# Waiting for room, before refusing

This was written afterwards, from the commit and [the failures that led to it](tests-that-fail-now-and-then.md#a-second-search-on-slower-machines).

## The problem

[The window](flow-control.md) refused a share of publishes by lot as soon as the lab was 400 ms behind. A caller that sends one large batch after another can put a small lab that far behind by itself, and so can
a busy machine. Three fault tests got a 429 that way, though their callers waited for each answer. Slowing such a caller is enough.

## The decision (d7ea5b9)

- A node may have 64 of its own claims on their way, and twice as many more as came back in the last second. The lab's lag shrinks that number.
- A publish that finds no room waits, before its body is read.
- A node refuses only when waiting does not help: one publish has waited for 1 s and another comes, or one has waited for 6 s. A silent neighbour has been dropped by then.
- Two guesses at starvation went: that late timers with late news are lag, and that heartbeats which are read late are.

No other option is on record, except to excuse 429s in the tests, which would have let a broken throttle pass. `TestACallerThatWaitsForEachAnswerIsOnlySlowed` holds the rule.

## What it cost

We found this later, on 60 nodes that share two cores, offered 2,700 claims a second in batches of 100.

- Each node gets a batch about every 2 s, so it seldom sees a second one come while the first waits. Batches waited for seconds where 6bb436f refused them at once, and a claim's delay counts from when it was due.
- An empty window takes a batch of any size, and a claim is given up after 2 s. Sixty such windows are several seconds of the lab's work.

The p99 was 7.7 to 8.3 s, against 0.8 to 1.6 s for 6bb436f. We did not run the commit's parent, so how much of that is this commit's is not known.
[The age of the watermarks](old-watermarks-in-an-overload.md) now holds such a lab back, and a wait ends after 1 s while the lab is behind and another node refuses. A caller that alone loads the lab still waits up to 6 s.

Topic: Spreading claims
