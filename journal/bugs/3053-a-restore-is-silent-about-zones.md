# 3053. A restore makes a lab require zones that its nodes lack

Found by a model that tested from outside. Publishes then got 202, and no node would start again.

`restore` now refuses before it adds anything, and names the nodes. The test is `TestNothingIsRestoredUntilTheNodesHaveTheZonesThatItRequires`.

Topic: Backups and exports
