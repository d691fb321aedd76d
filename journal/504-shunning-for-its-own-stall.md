# 504. A node avoids a healthy peer for a stall of its own disk

Found by a model that tested the mesh. At 8ea00bc the nodes still did not agree within 80 s, on a crowded machine.

**It is open.** Its case is in `test/open/long`. No fix has been tried.
