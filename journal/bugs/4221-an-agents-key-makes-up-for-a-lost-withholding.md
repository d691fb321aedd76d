# 4221. An agent's key makes up for a lost withholding

Found by a model that tested from outside. A node that knows that it has lost a record shows withheld text again once any other record comes, such as
a new agent's key file.

**Steps:** as 3615. A claim is withheld. One node stops, and loses records/learned. An agent is enrolled for it meanwhile, and the key file is put in
its folder. It starts cut off, and an agent reads the claim with stale=true.

**Right:** the text is not shown.

**Promise:** `withhold` stops "every node from showing a claim's body and evidence", and cannot be undone.

**Cause:** CheckRecords and Mesh.lacksRecords compare only how many records there are. CONTROL leaves the new agent out.

**Fix.** The manifest keeps when the newest record was issued, with the number and the sum of the ids up to then. No later record counts towards those, and no single earlier one can take a lost one's place.
The test is `TestNoOtherRecordMakesUpForALostOne`.

## Earlier records: fixed

The first form let more records pass than it had counted, since they come in any order. So two earlier ones that the node never had hid a lost one: with the key files of two agents that were enrolled in a split, it showed the withheld text.

The check now takes only as many records as were counted, in their order of arrival, which the files keep. Whatever came after the last save lies behind those. A list of every id would do too, but takes megabytes at each save in an old lab.

**Cost.** If `records/` is replaced by another node's, which has an earlier record that this one lacked, the disk can count as old until it has caught up. No format has changed.

Topic: Running a lab
