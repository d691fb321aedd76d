# 11003. A refused note hides a later loss

A model testing real processes failed the writes of a node's manifest, and then had that disk lose the end of its log. The node was trusted, and denied its own 201.

The manifest's `Note` and `Flush` discarded their errors, and the store counted the note as durable.

Both now return them, and the store stops as after a failed flush of the log. A disk that is only full goes on, so that it can drop claims, and gets the note once it has room.
The cost is that a node whose manifest cannot be written takes no publishes.

Reading found the same in the two changes that must precede a drop: its cut, and the parts of the log that it could not read. They now follow that rule too.
The other changes whose errors are passed over are tried again by their owners, or cost only time.

`TestNoFlushIsAcknowledgedWhileTheManifestRefusesItsNote` and `TestOnlyAFullDiskDropsWithoutRecordingItsCutFirst` show it.

Topic: The store
