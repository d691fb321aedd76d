# 3459. A change of permanent machines strands every ephemeral bundle

Found by a model that tested from outside. Once the permanent machines have been replaced by the guide, no ephemeral bundle can join the lab, and
nothing has said so.

**Steps:** a lab of three has an ephemeral slot. Three new permanent nodes are enrolled, and the first three are drained and retired, one at a time. A
new machine then runs a fresh copy of the slot's bundle with `--peer`.

**Right:** it publishes and reads. Or a command has warned that the bundle must be made again.

**Promise:** "A new machine takes a fresh copy of a bundle that is not in use, and runs `echomem serve --dir BUNDLE --peer ITS_ADDRESS`. It publishes
at once, and reads when it has caught up." (docs/operations.md, which sets no limit to a bundle's life)

**Cause:** a bundle has only the addresses of the day of its enrolment, `serve` takes no other, and the lab knows only the slot's last machine.
Admin.Retire in internal/cluster/admin.go does not look at which nodes the slots' bundles name.

**Fix.** `retire` and `revoke node` name each bundle that is left with no permanent node, and the command that makes it again. The test is `TestTheRetirementThatStrandsAnEphemeralBundleNamesIt`.

That ends the silence, and no more. The old bundle cannot be made to join: it knows no address that answers, and the lab does not know its machine's. Refusing the retirement would keep dead machines on the roster.

Topic: Running a lab
