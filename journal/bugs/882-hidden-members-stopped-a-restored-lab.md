# 882. Hidden members stopped a restored lab's reads

Found by a model that tested the fix for [830](830-node-that-missed-a-rekey.md). A lab of five was lost, founded again with two nodes, and restored. Bundles were made for the other three names, which did not run.
The founders refused reads at 2 of 5 nodes. But `roster` had two members, and `retire --unreachable` found no node silent.

**Cause.** A new key keeps the place of its name's old one. The node counted those names, but `GET /v1/roster` went by the new key alone, and listed them as `unannounced`, with no health.

**Fix.** It lists them as members, at the address that the node dials. `retire --unreachable` then retires the three, and the lab is ready at 2 of 2.

Not to wait for machines that have never run in the new lab was not built. By reading, a surviving machine of the lost lab would then drop peers from its roster at a handshake, as in 830.

**Test.** `TestANameThatKeepsItsPlaceIsAMember` found the name `unannounced` without the fix.

**Cost.** None of its own. Since 830, a restored lab waits for a lost machine that has a new bundle, as it does for one that has none, until that runs or is retired. A name that is retired before it runs must be enrolled again.

Topic: Backups and exports
