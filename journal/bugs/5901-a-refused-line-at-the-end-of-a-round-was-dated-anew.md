# 5901. A refused line at the end of a round was dated anew

Found by a model that tested from outside, before any release had it. Line 4,000 was a resolve that the node refused, and line 4,001 a sighting. A second import dated the resolve after the sighting.

**Cause.** A line that is not held takes its date from a later one that is. The import looked for that only in the same round of 4,000 lines.

**Fix.** If a round's last line is not held, the import reads the rest of the file ahead, once, and notes the date of each round.

**Test.** `TestALineKeepsItsDateByOneOfALaterRound`.

**Cost.** A new file is parsed twice, and the parents of its retractions and resolves are read twice.

Topic: Clocks
