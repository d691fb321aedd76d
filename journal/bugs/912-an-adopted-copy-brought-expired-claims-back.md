# 912. An adopted copy brought expired claims back

Found by a model that read the first fix for [862](862-old-pending-claim-of-a-node-that-is-down.md), which caused it. A stale copy that was adopted had the next cut spare its parent. A node that returned still held that, so both claims went from 410 to 200 on all five nodes.

Nothing is adopted any more. In the first case neither claim then came back, though the holder gave 202 for its copy. It has no test of its own. The cost is under 862.

Topic: Expiry
