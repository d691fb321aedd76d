# 790. A retraction between two nodes' markings brings a claim back

Found by the model that worked on [166](166-a-late-old-claim-goes-and-returns.md), by asking what else can make two markings differ. [Seal, then mark](../design/seal-then-mark.md) has fixed it.

## How it shows

An old finding has the count that `--keep-count` keeps. The nodes mark, and a witness then retracts. A node that marks after that, as one does when it restarts, drops the finding's relays. The others keep them, so it takes them back.
Nothing is lost and no count is wrong. They read 410 there for a moment, and its feed shows them twice.

## Cause

What a marking has doomed only shrinks. It follows a count that rises, and not one that falls. A void should do the same, which we did not try.

## Not tried

A marking could count as out of date once a finding that it has kept whole loses a witness. But no horizon stops a young retraction, as it stops an old claim, so a steady flow of them would spoil every marking.

Topic: Expiry
