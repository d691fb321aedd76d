# 1302. A killed node of 1a5a7f9 that is upgraded at a new address is not covered (open)

Found by a model that upgraded a lab as a container platform might: kill, and start at a new address. After three such restarts no node answered reads.

**Cause.** It is what remains of [1020](1020-a-crash-and-a-new-address.md). The proof that the last process has ended is in `lock_holders`, which 1a5a7f9 does not write.
It can happen once to each node, and a fix would be code for old folders alone.

**Remedy.** Stop the old program cleanly, or run the new one once with `--moved`.
