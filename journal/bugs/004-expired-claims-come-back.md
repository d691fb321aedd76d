# 004. Expired claims came back through nodes that were behind

Found by the history checker. [expired-claims-that-came-back.md](../design/expired-claims-that-came-back.md) has the late second copies and the claims that were pending again, both mended.
What was left came from [three-starved-seeds.md](../design/three-starved-seeds.md): a node that is behind takes old claims from another that is, and its marking spares what it has not judged.

## How it showed

We had only reasoned about that. A script now shows it: a wiped node refills, is paused as it marks, and then reaches only a node that was down for the cut. It took 50 expired claims, and every node took them back.
The first script showed nothing. Without a pause of over 5 s, the node dropped on the strength of its last pull before the other could reach it.

A second script has a node mark, and then cuts it off. Five old claims are published, reach another node that is then cut off too, and are dropped by the rest. The two meet, and after the heal all nodes held the five again.
That showed nothing at first either: the lab's next round took them again within 100 ms. With one node down, that round waits a grace.

## Cause

A node that the lab has left behind must hold no old claim, as it drops, that it has neither judged nor had from a peer at the cut. That was checked in only one marking for each cut, only if that began once the cut was in force, and only by a count some time before the drop.

## Fix

We first allowed that one marking to miss no claim, where it could miss 64. That mended the first script alone. Now:

- Every marking for a cut in force is strict. An earlier one becomes so on a node that is not ready.
- An old claim from a peer that is behind spoils it in the writer's own turn, so none slips in between the count and the drop.
- A node that has heard of the lab's horizon refuses a publish dated before it, with the 410 that any other node gives. So the old claims that can spoil a marking run out. That replaces the rule of one strict marking for each cut, which kept an agent from holding its node back. A restore's own claims spoil nothing while it runs.

Refusing old claims from such peers would need no second marking. But watermarks pass between nodes at one cut, and would cover what was refused, and the young claims that rest on it.

## Tests and cost

`TestEveryMarkingForACutInForceIsStrict` replaces the test that wanted only the first to be. `TestAnEarlierMarkingBecomesStrictOnANodeThatIsNotReady` and `TestAStrictMarkingEndsWithAnOldClaimFromAPeerThatIsBehind` cover the rest, and each fails with its rule taken out.
The cost is more markings on a node that is catching up, while another that is behind still brings it old claims.

## What is left

Ready nodes may still judge a late claim differently: see [166](166-a-late-old-claim-goes-and-returns.md).

Topic: Expiry
