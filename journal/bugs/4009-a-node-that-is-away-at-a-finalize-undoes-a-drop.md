# 4009. A node that is away at a finalize undoes a drop

Found by a model that tested from outside. A node missed a drop, and came back after `upgrade finalize`. Twenty fixed bugs returned on every node, and paged. No release had this.

**Cause.** It made the old cut by the new level's rules, which keep more.

**Fix.** A cut names the level that proposed it. From level 4 that is one more number in heartbeats and in the note of a drop.

**Test.** `TestACutKeepsByTheRulesOfTheLevelThatProposedIt`.

Topic: Expiry
