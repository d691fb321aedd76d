# 622. `q` ignored the start of an id under 8 digits

**Found by** a model that tested the counts, with the 7 digits that git would show.

**Cause.** `q` is both words and an id, and the least length for an id was 8, for a finding's id as for a claim's hash.

**Fix.** The start of a finding's id counts from 4 digits on, as in git. A claim's hash still needs 8, since a lab has many more claims, and the manual never promised it.

| Option | Why not |
| --- | --- |
| Any length | `db` and `a` are words. Among 10 million findings they start 39,000 and 625,000 ids, which would bury the real matches, and three digits name no finding anyway. |
| Try ids only if no subject matches | Subjects hold commits and digests, so some subject has nearly any four or five digits, and would hide the id. |
| A 422 for short hex | It refuses a search for a year. |
| Leave it, and state the limit | That was our first answer. It is no fix. |

**Test.** `TestAFindingIsFoundByAShortStartOfItsID` printed "it is found by 4 digits: got false".

**Cost.** A word of four hex digits, such as `2031`, also lists one finding in 65,536 by its id.

Topic: The API, clients and the page
