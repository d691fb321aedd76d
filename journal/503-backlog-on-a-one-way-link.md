# 503. A backlog does not cross a link that only one end can open

Found by a model that tested the mesh. 90 s after a heal, three nodes held 1, 201 and 201 of 201 claims. A backlog stays off the trees, and a node pulls only over a link that it can dial.

**It is open.** Its case is in `test/open`. No fix has been tried.
