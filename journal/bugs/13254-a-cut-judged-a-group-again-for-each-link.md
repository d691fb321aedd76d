# 13254. A cut judged a group again for each link that does not hold

A model testing real processes found it in [12400's fix](12400-10300-a-link-that-was-retracted-after-the-marking.md), before a release. A group had 4,000 old links that do not hold, and a cut of 18,000 claims took 30 s of CPU.

**Cause.** Each such link had the groups at its ends judged at once.

**Fixed.** The marking gathers the ends of all the links that are due, and then judges each group once.

`TestAGroupIsNotJudgedAgainForEachLinkThatDoesNotHold` shows it.

Topic: Expiry
