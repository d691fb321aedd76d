# 6182. A killed follower stops for a claim that it had printed

Found by a model that checked a recorded history. `claims --follow --state` was killed, and two seconds later stopped with 410, though it had printed every claim that had expired.

**Cause.** It saves its place after each batch of up to 500 claims. A heal had brought claims that were about to expire, and it was killed with those printed and the rest of their batch not.
They were dropped before it was back, so claims after its saved place were gone. That the node was ephemeral played no part.

**Not fixed.** Nothing is lost, and the message gives the way out, a new state file. A follower that is killed just before it writes a line leaves the same file as one that is killed just after.
The first must stop if that claim expires, so the second does too.

Left to try: save the place after each claim, which narrows this to one claim, at a flush of the output and of the state for each.

**Fixed.** The follower notes each claim that it has printed in a second file, which it never flushes, and believes only while the file system has stayed mounted. A flush for each claim would have cost one for each line of output.

Topic: Watches and the pager
