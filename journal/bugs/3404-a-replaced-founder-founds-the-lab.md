# 3404. A replaced founder founds the lab

Found by a model that tested from outside. A rekeyed bundle had no `await-found`, and founded a young lab that awaited its restore. No rekeyed node founds one now.

Test: `TestALabOfNamedMembersFoundsNothingEvenWithANewKey`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Backups and exports
