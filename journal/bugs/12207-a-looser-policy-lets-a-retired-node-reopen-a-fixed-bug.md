# 12207. After any loosening of a policy with a total, a retired or ephemeral node that starts again reopens a fixed, expired bug, and it stays open

A model found this on real processes. It is open. [Its case](../../test/open/12207-a-looser-policy-lets-a-retired-node-reopen-a-fixed-bug.py) is expected to fail.

After any loosening of a policy with a total, a retired node that is started again brings back a fixed bug's sightings without its resolve, and the bug is open.

**Steps:** a lab of four confirms a bug. One machine dies, and is retired. The bug is resolved, and in time expires whole. The operator raises --claims
and --total. The machine is then started again, as the manual advises, to hand over what it alone holds. HOW=rekey undoes the retirement instead.
HOW=ephemeral retires nothing: the machine is an ephemeral one, which stops and starts with its disk.
CONTROL leaves the policy alone, and the node then drops those sightings and brings nothing back.

**Right:** the bug is not open. Here it stays so, with no new sighting, until the larger total reaches it.

**Promise:** (an expired id gets 410 even under a looser policy), and docs/expiry.md (a drop is never undone; what a resolve undid stays undone).

**Cause:** internal/retention/machine.go:mustRetreat has every node forget its cut once the policy is loosened, so a node that missed the cut has none
to follow, and its peers take all that it has. internal/retention/absences.go keeps no resolve for a retired or ephemeral node.

Topic: Expiry
