# 11104. A passed claim from a slow site expired seconds after its 201

A model testing real processes booted four nodes of five with slow clocks, one of them new. A claim that the new one passed was gone within half of `--at-least`.

**Cause.** A cut spares a spell's dates only for the agents of the node that the spell names. The stand-in noted a guest's dates under its own name.

**Fixed.** A date is noted under the agent's node, and a process keeps a spell for each name. Spells already had names, so no format changes.
See `TestAStandInNotesDatesUnderTheAgentsNode`.

Topic: Expiry
