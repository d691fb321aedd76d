# 12400 and 10300. A link that was retracted after the marking lost a confirmed bug

A model found 12400 with a probe of the store, and another showed it on real processes. A model found 10300 in an earlier review.

Two witnesses of joined subjects were copies only of a third member's runs, so the group counted 1. That member's link was retracted between the marking and the drop.
The two then counted 2, and the drop took both (12400). The same befell a group that the retraction made small enough to join (10300).

**Cause.** When a link changed, the marking judged the group that it joins. A link that no longer holds joins none.

**Fixed.** The marking judges the groups at both ends of a link that has changed. It keeps only what a marking of 0.6.0 that began after the retraction does, so this needs no feature level.

`TestALinkThatIsRetractedAfterTheMarkingLosesNoConfirmedBug` shows both.

Topic: Expiry
