# 913. A holder that returns can discard a pending claim's last copy

Found by a model that read the fix for [862](862-old-pending-claim-of-a-node-that-is-down.md), of which it is the rest. A claim's node was wiped while the holder of its copy was down, and the horizon passed. The node came back first. The holder then discarded the copy as it followed the cut, and all five nodes gave 410.

By reading, the wiped node is in the holder's trees and so is not away, while its request for its claims is backing off for up to 30 s. Both forms of 862's fix that we ran it on lose the claim.
Not tried: to discard a copy only once its node has said that it has nothing to reclaim, which changes the protocol.

[Expiry leaves the pool alone](../design/expiry-leaves-the-pool-alone.md) has fixed it.

Topic: The mesh
