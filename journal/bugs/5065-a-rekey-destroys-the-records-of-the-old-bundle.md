# 5065. A rekey destroys the records of the old bundle

Found by a model that tested from outside. A machine was enrolled after the last backup, and alone survived the lab. Once it was rekeyed into the restored lab it never joined, and its stored claims could not be verified.

**Cause.** `records/learned` leaves out what `records/bundled` has. The new bundle wrote over that, and lacked the enrolments of the machine's agents.

**Fix.** Each start keeps a copy of the bundle's file, as `records/kept`. If the two differ, the records that only the copy has go to `learned` before it is renewed.

| Other option, not built | What is against it |
| --- | --- |
| Put every record in `learned` | In a lab of up to 2,048 records each change would rewrite them all. |
| Give a new bundle's file another name | An earlier release could not start from that bundle. |

**Test.** `TestANewBundleTakesAwayNoRecord`, with a power cut at each step. In the case all four nodes give the claim a count of 1.

**Cost.** One more file, of the bundle's size, which the nodes of one machine do not share. A survivor that has never run this release has no copy, so copy `bundled` to `kept` before you rekey it.

Topic: Running a lab
