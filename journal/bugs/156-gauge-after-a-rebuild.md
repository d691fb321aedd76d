# 156. The gauge of single copies stayed 0 for claims taken during a rebuild

Found by a model that tested the operator's tools, at 8ea00bc. Claims that a node acknowledged while it rebuilt its index had one copy, and `echomem_one_copy_claims` read 0 afterwards.
The mesh had not started when they came, and after a clean stop it does not count the pool.

A node now acknowledges nothing during a rebuild: see [380](380-publishes-during-a-rebuild.md) for the test and the cost. The reported case can no longer get its acknowledgement.

Topic: The mesh
