# 11300 and 12401. An oversized group lost its links

A model testing real processes found 11300, and one that probed the store found 12401. They are one bug. A curator had linked 300 subjects, too many to be joined.
Two neighbours were seen again between the marking and the drop. The drop took nearly all the links, so the two were joined, and their count rose with no new claim.

**Cause.** The marking asked once whether anything in the group stays, and remembered the answer. It did not ask again after a new sighting, a new link, or `--keep-verdict`.

**Fixed.** A claim that comes to stay has its subject looked up again, and the group is then walked in memory. That also covers a group that becomes oversized after the marking.
Below feature level 6, `--keep-verdict` still does not keep such links, since nodes of 0.6.0 would drop them.

`TestAnOversizedGroupKeepsItsLinksWhateverComesAfterTheMarking` and `TestAKeptVerdictKeepsTheLinksOfAnOversizedGroup` show it.

Topic: Expiry
