# 143. A second `retain` reset the first one's flags

Found by a model that tested 0.2.0. `retain --claims N --at-least 90d` and then `retain --claims M` deleted 89 days of claims, since each flag that was not given took its default.

A flag that is not given now keeps its value. The first fix read the values from the node that was asked, which may have missed a policy: [a-policy-from-a-stale-node.md](../design/a-policy-from-a-stale-node.md) has that, and the options.
A policy's record now says which values it took over. A script that relied on the reset must give every flag.

`TestRetainKeepsTheFlagsThatAreNotGiven` covers it. A model also typed the two commands at a lone node, which kept its 90 days, and all 600 claims from within them.

Topic: Expiry
