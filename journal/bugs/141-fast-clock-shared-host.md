# 141. One host's fast clock outvoted the lab

Found by a model that tested 0.2.0. It is [140](140-fast-clock-lone-node.md) with four nodes of six on one host: each node had a vote, so one clock was a majority.

Age is now judged by [the lab's time](../design/the-labs-time.md), in which each host has one vote. Of two it takes the earlier, so expiry can be late but not early. It costs a byte for each node in a heartbeat.
`TestAClockThatIsAYearFastForSecondsLosesNothing` covers it, as "most nodes, on one host". The script that showed the bug now keeps 500 of 500 claims on all six.

A clock that stays fast for longer than the grace was fixed as [3266](3266-a-lone-host-that-stays-fast-drops-young-claims.md).

Topic: Clocks
