# 174. An old pending claim from a drain got no second copy again

Found by a model that tested the core, at d75eae1. A drain left a pending claim on two hosts, and its node was retired. The horizon passed the claim, and one holder was wiped. The claim stayed on one disk with every gauge at 0, and the next lost disk took it.

[108](108-old-pending-claim-lost-in-a-drain.md) made a drain's copies last, and [131](131-pending-claims-second-copy.md) made lost copies again. But an audit made only mere copies, which go at the next cut, and for that reason the regular audit left out claims from before the horizon.

An audit now covers the claims that its node has adopted from others however old they are, and has the peer adopt those from before the horizon. A move of the horizon begins an audit, so a mere copy that was made while the claim was young is replaced within seconds. The gauge can be 0 for those seconds.

| Option | Why not |
| --- | --- |
| Send a mere copy again after each cut | One copy for a while at every cut, and the traffic never ends. |
| Have every audit's copy adopted | Each adopter audits too, so copies would climb the trees and be hard to purge, in labs with no policy as well. |
| Adopt only what was adopted and is old (taken) | |

A node's own old pending claim is as it was: it stays there, and its second copy goes with the horizon, as the expiry guide says.

Without the fix, `TestAnAdoptedClaimGetsALastingCopyAgain` found the claim in one pool.

The cost is that such a claim may end on more than two nodes, since each adopter wants a holder among its own links. Each of them makes a purged copy again, so they must be purged together. A node with pending claims reads its pool once more at each cut.

Topic: The mesh
