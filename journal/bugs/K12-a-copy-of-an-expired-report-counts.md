# K12. A copy of an expired report counts

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

It is a known limit, from [the project's own journal](../design/late-copies-of-a-run.md), which weighs four ways out.

**Two histories.** An agent reports run X, or else run Y, and that lone claim expires. The two labs now hold the same claims. The agent reports again, and another publishes run X: a copy in the first lab, and a second witness in the other.
Only a memory of every run that ever expired tells them apart, and lone claims with runs are most of what a policy drops.

Topic: Expiry
