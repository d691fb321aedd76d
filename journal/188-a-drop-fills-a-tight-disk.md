# 188. A drop's own write fills a nearly full disk, and that ends the grace (open)

Found by a model that read the fix for [187](187-an-undo-filled-the-disk.md). One disk of three was full, and the others had 2% free. A mistaken policy was undone within the grace, and about 27,100 of 90,000 claims were left. It showed in two runs of two with 1% free, one of four with 2%, one of two with 3%, and none with 30%.

The followers ran out of room for a second while they wrote the index just after the drop. A full disk ends the wait of [178](178-one-full-node-ended-the-labs-grace.md), so they deleted what they were keeping. The store was small, so the margin may be a checkpoint's size and not a share of the disk.

No fix was tried. One to try is to end the wait only if the disk is still full once the index's write has been given the reserve's room. The case is in `test/open/long`.
