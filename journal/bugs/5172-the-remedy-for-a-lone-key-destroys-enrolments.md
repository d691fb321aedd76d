# 5172. The remedy for a lone key destroys enrolments

Found by a model that tested the fix of [5064](5064-a-lab-of-one-cannot-rekey-its-node.md) from outside. A node that had never started on this release followed that advice, and lost its old counts.

**Cause.** It stops on its key before it makes `records/kept`.

**Fix.** A node that stops on its key makes that copy first. `TestANodeThatStopsOnItsKeyKeepsItsBundlesRecordsFirst` shows it.
With the fix undone at cd7f4c3e, it failed.

## A folder that this release has never seen

If the new bundle was copied before this release had run at all, the old file was gone already.

**Fix.** `cluster init --authority` names its bundles' records `records/refounded`, so a copy writes over nothing. The first start keeps the old file, and then renames the new one to `bundled`. Until then both are read.
Other bundles keep the old name: those of a rekey have the lab's records, and an earlier release may have to start from them.

**Test.** `TestTheBundleOfANewFoundingTakesAwayNoRecordOfAFolderThatKeptNone`, with a power cut at each step.
It failed with the reading of both files undone, and with the keeping of the old one undone. It passed if the command still wrote `bundled`, since it writes the file itself.
The script `refounded-bundle` fails then, and also if a start does not rename the file.

**Cost.** An earlier release cannot read such a bundle. It could not start from one before either, since a new founding is at the latest level.

Topic: Running a lab
