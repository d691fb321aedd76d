# 4210. A retired survivor of a lost lab never hands over

Found by a model that tested from outside. After the recipe for a lost lab, a surviving machine that is retired never hands over the 201s that it
alone holds.

**Steps:** back up a lab of four. One more claim gets 201. The three founders' machines are lost, and the fourth is only switched off. Follow "Back up
and restore": `cluster init --authority`, `restore`, and `retire` the fourth. Then start it again, with its disk.

**Right:** the lab gets that claim, as at de97a1f.

**Promise:** "Keep their disks if you can: started again, a retired node takes no publishes, but hands over what it alone holds" (docs/operations.md).
A 201 is lost only with both of its disks.

**Cause:** TLS.Peer refuses any key of another founding (View.apart), even one that this lab's operator has restored and then retired, which is what
ErrOtherFounding tells him to do. CONTROL rekeys the machine instead.

**Fix.** A retirement names its founding, and a node links with a founding that has retired it. [The design](../design/a-survivor-hands-over.md) says how it learns of that, and what keeps a rehearsal out.
The test is `TestOnlyAStrandedSurvivorLinksWithTheFoundingThatRetiredIt`.
