# 1520. A kill during a drop, and then an upgrade, was taken for a loss

A model that tested the upgrade killed 0.3.0 as soon as `log/dropped.next` appeared, and started the new program. The node said that its log lacked claims, and refused an export
until `found --again`. Nothing was lost. Any other rebuild of the index after such a kill did the same, in a store that had dropped before.

A flush notes how many claims are dropped before the log has heard of the drop. The [rebuild](../design/one-manifest.md#positions) starts at that number, and then finds those claims too.
So every number came out too high, and the noted position was not found.

The check already allowed a higher number at the noted offset, but only if the last claim might have been dropped. It now also allows it where the record at that offset has the noted stamp.
An older disk lacks that record, and a lost file lowers the number. A file that is lost in the same outage, and has fewer claims than the drop, would go unnoticed by this check.

Test: `TestAKillDuringADropIsNoLossAfterARebuild` in `internal/store`, which kills before each write of a drop, and failed before the fix.

## The rest

The count is now kept in the list of dropped records, so a drop can no longer make up for a lost file: see [a drop is one durable fact](../design/a-drop-is-one-fact.md).
`TestADropThatIsCutShortNeitherHidesALossNorIsTakenForOne` loses a file at each write of a drop, and failed before.

Topic: Expiry
