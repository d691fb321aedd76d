# 7106. A refilling node fired the critical alert for a split

One node of four filled an empty disk over a slow line, and `EchomemSplit` fired. So it did for one full disk.

**Cause.** The rule counted each node that covers under 90% of the lab. A node that is behind covers nobody, though it reaches all.

**Fix.** The rule leaves out a node that refuses reads and has no `unreachable` warning. It gives no counts, its peers answer it, and it has alerts of its own. The series `filling` in `deploy/testdata/alerts_test.yml` holds this.

**Not chosen.** Counting only ready nodes would be silent when a rack is cut off, and in a split into three, where no side answers.

**Limit.** A refilling node that has also dialled a dead machine has that warning, and still fires the alert.

Topic: The mesh
