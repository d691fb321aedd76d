# 1022b. A lab that was founded with `--one-site`, and moves machines to a second site with no zone, gives 201s that are lost with that site

A model found this on real processes. It is open. [Its case](../../test/open/1022b-a-lab-of-one-site-moves-machines-with-no-zone.py) is expected to fail.

A lab that was founded with --one-site moves two machines to a second site, and sets no zone. They give 201 between them, and the claim goes with that site.

**Steps:** five nodes. Two go to a second site, by "Change a node's address". That site is cut off, takes a publish, and is lost. CONTROL gives every node the zone of its site.

**Right:** the publish gets no 201, or the other site has the claim.

**Promise:** docs/operations.md#zones. The operator said --one-site of the lab as it was, and nothing asks again or warns.

**Cause:** nodes see only a change of address. internal/node/zone.go:takeZone takes any new host, and with no zone anywhere internal/mesh/copies/peers/placement.go takes any other host for a second copy.

Topic: The mesh
