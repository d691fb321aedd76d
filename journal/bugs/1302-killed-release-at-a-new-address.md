# 1302. A killed node of 1a5a7f9 that is upgraded at a new address is not covered (open)

Found by a model that upgraded a lab as a container platform might: kill, and start at a new address. After three such restarts no node answered reads.

**Cause.** It is what remains of [1020](1020-a-crash-and-a-new-address.md). The proof that the last process has ended is in `lock_holders`, which 1a5a7f9 does not write.
It can happen once to each node.

**Tried, and it gives a wrong answer.** The same mounting, with a store that is no fresh copy, does prove that this folder's last process has ended. But 1a5a7f9 saves one place, and not whose it is:
its own, or that of an original which it suspects. A copy that has run once looks like any other folder. With that rule the case passed, and an upgraded copy gave 404 at "4 of 4" for a claim
that its cut-off original had acknowledged. `TestAnUpgradeDoesNotRuleOutTheOriginalOfACopy` now holds that.

**Not tried.** Hashing the saved address into a place again: a new container has another host name. Comparing it with the address that the folder last announced: a copy may share its original's.
Both would be code for old folders alone, and would risk an answer to save a restart.

**Remedy.** Stop the old program cleanly, or run the new one once with `--moved`.
