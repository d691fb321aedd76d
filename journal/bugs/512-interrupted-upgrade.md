# 512. A restart during the upgrade's rebuild made a sound disk pass for an old one

Found by a model that tested the operator's tools, at 8ea00bc. Two nodes of three were restarted before their rebuilds ended. Both held all 100,000 claims, and refused reads until the third was back.

A rebuild gives no numbers to dropped claims, so the position in `mesh.state` moves. [After an upgrade](../design/upgrading-a-collected-lab.md) the store looks for it by its stamp, but only the process that had found the old index knew that this was an upgrade.
The fix for [511](511-rebuild-under-a-policy.md) does not help, since it rests on the receipt, which no earlier release kept.

An empty file, `data/upgrading`, now says so. It is made before the old index is removed, and goes once `mesh.state` has the new position. It also goes as soon as the rebuild meets damage, since a later start resumes past that and would not see it.
We thought of taking any store without a receipt for an upgrade, which needs no file, but that forgets such damage.

`TestAnUpgradeThatIsCutShortStillFindsItsPlace` cuts the power before each write of an upgrade, with a sound log and a damaged one. Without the fix it printed "the position is found: got false".

The cost is that one file. A disk that has no room for it, and is then restarted in mid-rebuild, is doubted as before.

Topic: Running a lab
