# 199. A node that had flushed nothing yet exports nothing after every disk is lost (open)

Found by a model that read the fix for [193](193-export-after-every-disk-is-lost.md). Three nodes took 200 claims, and each was exported. All then lost `data/`. Two refused the next export, and the third replaced its backup by an empty one.

A node counts a loss by what it had flushed, and one that holds only third copies flushes within about 30 s. So this takes a lab, or a node, that is younger than that. A new machine in such a lab is the same.

No fix was tried. One that would cover all of these is for nodes to tell their peers that they still lack claims, which changes the protocol.
