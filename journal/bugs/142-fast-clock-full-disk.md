# 142. A full node that was cut off dropped by its fast clock

Found by a model that tested 0.2.0. It is [140](140-fast-clock-lone-node.md) on a node that can neither wait for a grace nor hear another clock.

A full node that hears under three hosts now judges `--at-least` by the time at which the policy was signed, which has surely come. So it may free less, until the policy is signed again.
`TestAFullDiskGoesByThePolicysDateUnlessThreeHostsVote` has the rule, and `TestAClockThatIsAYearFastForSecondsLosesNothing` has "a full node that is cut off". The script that showed the bug now keeps 500 of 500 claims.

Topic: Clocks
