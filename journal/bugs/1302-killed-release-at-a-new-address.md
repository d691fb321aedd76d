# 1302. A killed node of 1a5a7f9 that is upgraded at a new address is not covered

Found by a model that upgraded a lab as a container platform might: kill, and start at a new address. After three such restarts no node answered reads.

**Cause.** It is what remains of [1020](1020-a-crash-and-a-new-address.md). The proof that the last process has ended is in `lock_holders`, which 1a5a7f9 does not write.
It can happen once to each node.

**Tried, and it gives a wrong answer.** The same mounting, with a store that is no fresh copy, does prove that this folder's last process has ended. But 1a5a7f9 saves one place, and not whose it is:
its own, or that of an original which it suspects. A copy that has run once looks like any other folder. With that rule the case passed, and an upgraded copy gave 404 at "4 of 4" for a claim
that its cut-off original had acknowledged. `TestAnUpgradeDoesNotRuleOutTheOriginalOfACopy` now holds that.

**Fixed on the same machine.** Two tests had each been turned down alone, and together they say whose the place is (`ranHere`). The saved address is the one that this folder last announced, which a copy at another address fails.
And it hashes to the saved place with this host name, path and network card, which a copy elsewhere fails. Two containers can share those, so the old address must also be free.
`TestAKilledNodeThatIsUpgradedAtANewAddressIsCovered` failed before.

**A stated limit if the host name, card or path changes too**, as in a new container. Take a node at place P and address A, which is silent.

| | History | Right answer |
| --- | --- | --- |
| 1 | The node ran on this volume, and was killed. | Cover it. |
| 2 | This volume is a copy. It ran once in another container, with the same `peer`, caught up, and was killed. The original runs on, cut off, and takes claims. | Do not. |

1a5a7f9 leaves the same in both folders: trusted, this mounting, place P, address A, announced A. Only the peers' health reports can differ, and those are in memory.
If the peers that met the copy have restarted together, they hold the original's report or none, as in the first history. So no report proves the first,
and [neither epochs nor uptimes](../measurements/checking-the-changed-tests.md#the-two-limits) prove that they have not.

**Remedy.** Stop the old program cleanly, or run the new one once with `--moved`. `TestAKilledNodeThatIsUpgradedInANewPlaceNeedsTheOperatorsWord` holds the answer and the remedy.

Topic: Running a lab
