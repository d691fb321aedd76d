# 11003. A refused note hides a later loss

A model testing real processes failed the writes of a node's manifest, and then had that disk lose the end of its log. The node was trusted, and denied its own 201.

The manifest's `Note` and `Flush` discarded their errors, and the store counted the note as durable.

Both now return them, and the store stops as after a failed flush of the log. A disk that is only full goes on, so that it can drop claims, and gets the note once it has room.
The cost is that a node whose manifest cannot be written takes no publishes.

`TestNoFlushIsAcknowledgedWhileTheManifestRefusesItsNote` shows it.

Topic: The store
