# 11309. A list by count went on across a total's drop

A model testing real processes found it. A list by count began between a marking and its drop, which lowered the first finding's count from 12 to 9. The list gave that finding twice.

**Cause.** The list took a finding for unchanged if it was last thinned before the first page. But the marking records that, and the count falls only at the drop.

**Fixed.** In a lab that has had a total, any drop ends a list by count, as the reference said. Some lists that would have been right now end too.

`TestATotalsDropEndsAListByCount` shows it.

Topic: Expiry
