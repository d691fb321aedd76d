# 4320. A snapshot could take its records from another node

Found by a model that [read what backups rest on](../design/what-backups-rest-on.md). A run took the records' digest at its start, and the records at its end. If the node was replaced between the two, later runs saw an equal digest and never fetched what was missing.

A run's last call now fails unless the store is the same opening. The test is `TestARunFailsIfItsNodeIsEmptiedMeanwhile`.

Topic: Backups and exports
