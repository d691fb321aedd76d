# 353. Nodes with one digest named different witnesses

Found by a model that tested the counts. An agent reported today's run and then an older one. A node that got both by repair named the older as its witness, and the first node named today's.

A witness was the claim that the node had accepted first. At 8ea00bc the case passed, but only because both nodes happened to take the two claims in one order: the cause was still there.

A witness is now the standing claim of the lowest id, in a finding, its explanation and a claim's roots. Two more orders went by acceptance: ties among shared evidence, which now
go by the id of the first claim, and ties among rivals ([351](351-strongest-rival-left-out.md)).

The property tests had missed it because they asked only that a witness be *some* standing claim, and compared lists as sets. `TestRepliesDoNotDependOnTheOrderOfArrival` gives two stores the same claims in different orders
and compares whole replies, cut lists included. It failed on witnesses without the fix, as did `TestAWitnessIsTheClaimOfTheLowestID`.

Cost: the first read of one finding loads all its steps, where it used to skip repeats. `roots` reads every root, where it used to stop once each origin had one.

Topic: Counting
