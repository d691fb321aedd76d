# 910. Adopting an absent node's copies filled two disks

Found by a model that read the first fix for [862](862-old-pending-claim-of-a-node-that-is-down.md), which caused it. A node that was down had left 30 MB of pending copies, and its peers had 10 MB free. Adoption wrote each again, and the audit sent them on. Both peers gave 507 until a purge.

The holder now keeps the copies as they are, and writes nothing. In the first case both nodes then stayed ready, and gave 201. The code that did it is gone, and it has no test of its own. The cost is under 862.

Topic: The store
