# 1022, the rest, and 13300: a lab that spread by its settings

Found by a model testing real processes. Two of five machines went to a second site by a change of address. A site that was cut off went on giving 201, and those claims were lost with it.

**Cause.** Only the commands asked about sites. To the nodes, one with no zone was apart from every other. That failed if only the machines that moved got a zone, and if a lab of one host had never been asked.

**Fix.** From level 6 the nodes with no zone count as a zone of their own. A lab that is on several hosts, and has neither zones nor `--one-site`, gives 202 until it has one of them. It only warned before.

**Cost.** While a running lab is being given zones, the first nodes that have one take every second copy, and publishes get 202 while all of those are down. That was not measured in a large lab.
It was already so for the first node of a second zone.

**Left.** A lab that has said `--one-site`, and moves a machine to another site with no zone, can still lose that site's 201s. The nodes see only a change of address.
To doubt every such change would stop the 201s of a lab whose machines get new addresses, so the operator's word stands.

**13300.** A model found that the fix stopped every 201 of a one-site lab whose running nodes had been given their zone, since one dead machine with none was the only other zone.
Nodes cannot tell that from a site that is cut off. So `--one-site`, said again at level 6, now names the lab's one zone in its record, and the nodes with none are no zone of their own while that is the only one.
Until it is said, publishes get 202, and the warning gives the command.

**Tests.** `TestADeadMachineWithNoZoneStopsNo201OnceTheLabIsSaidToBeOneSite`, `TestASiteThatIsAloneGivesNo201IfOnlyOneSiteHasAZone` and `TestALabThatGetsASecondHostByItsSettingsGivesNo201UntilItSaysItsSites`.

Topic: The mesh
