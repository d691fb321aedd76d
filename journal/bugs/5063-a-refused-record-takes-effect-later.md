# 5063. A refused record takes effect later

Found by a model that tested from outside. `retain --now` through a node with a full disk failed with 507, and the lab showed no policy. When an agent was later enrolled, every node dropped 500 of its 510 claims. A refused `revoke` or `upgrade finalize` lay in wait too.

**Cause.** The registry kept whatever its disk had refused, so as to deny by it ([211](211-full-node-ignores-records.md)), and saved it with the next new record. That is right for a peer's record, which the lab already has.

**Fix.** A record from the API that the disk refuses is forgotten. To save it once there is room would still delete claims after a command that had failed.

**Test.** `TestARecordThatWasRefusedToItsCallerIsForgotten`.

**Cost.** A `revoke` or `withhold` that fails on a full node no longer acts on that node. Run it through another.

Topic: Running a lab
