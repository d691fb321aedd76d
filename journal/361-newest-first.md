# 361. "Newest first" is this node's order of acceptance (open)

Found by a model that tested the counts. After a split, one node's first page had the 5 newest findings and the other's had none of them. Every finding is still listed once, with the same numbers.

A finding's name in the index is the place of its first claim in this node's log. The lists by verdict, by level of count and by words, and every cursor, are in that order.

| Option | Why it was not done |
| --- | --- |
| Sort each page | The pages still hold different findings. |
| Go over all findings for each page | Right, but a first page then costs time in proportion to the store, where it now costs 100 reads. |
| Walk the claims by id from the newest | It serves the list with no filter, but each filter's list has the wrong order, and a million relays of one finding lie between two entries. |
| Key those lists by a finding's lowest id | The real fix. It changes the index's format, and a backdated claim must move a finding in every list, beneath open cursors. |

The manual now says which order it is. Ties under `sort=count` have the same fault.
