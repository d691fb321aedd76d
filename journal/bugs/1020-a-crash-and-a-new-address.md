# 1020. A crash and a new address left a node uncovered

A process that finds another *place* than its own in `mesh.state`, or in a peer's report, takes that for a running copy until the old address refuses or leads to itself.
A place is a hash of host name, folder and address. So a container that crashed and came back under a new name or address accused itself, and a cloud's old address drops packets and never refuses.
Three nodes that moved one by one ended at 0 of 3, and refused every read. So did three behind a NAT that lets no machine dial itself. Both now end at 3 of 3.

There are three new proofs that the last process has ended. Each has a test in `test/moves_test.go` that fails with the proofs taken out.

| Proof | Why it holds |
| --- | --- |
| The same boot, mount and inode as the last process | This process holds the very lock that the last one held. A copy has another inode or another mount, and an inode is not used again while its folder is locked. |
| Another node of the lab answers at the old address | That is as good as a refusal. |
| A peer calls, and the suspected address is this process's own | That is what dialling itself would have shown. It does not count once both are known to have run together. |

The prototype remembered one earlier place. That fails in a crash loop: the second process dies before it meets a peer, and the third then hears the first one's report.
So the folder lists the last 32 places that held its lock, and forgets them when neither the lock nor the place is the same. 0.3.0 passes over the new field.

Two simpler ways were turned down. Making the place a hash of mount and inode would make every reboot a move. Letting a process inherit the last one's place would hide it from a copy that is later started in that place.

## What still needs `--moved`

A crash, then a reboot or a new machine, then a new address, while the old one stays silent. An image of that disk, started while the original runs on behind a cut, looks the same to every node, and must not be covered.
A DNS name in `peer` avoids it. A virtual machine that is cloned with its memory keeps boot, mount and inode, so its twin is caught only once the two hear of each other, as before.

Topic: The mesh
