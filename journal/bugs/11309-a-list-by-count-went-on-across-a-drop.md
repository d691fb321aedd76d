# 11309. A list by count went on across a total's drop

A model testing real processes found it. A list by count began between a marking and its drop, which lowered the first finding's count from 12 to 9. The list gave that finding twice.

**Cause.** The list took a finding for unchanged if it was last thinned before the first page. But the marking records that, and the count falls only at the drop.

**Fixed.** In a lab that has had a total, a list by count ends once it meets any thinned finding after a drop, whenever that was thinned.

`TestATotalsDropEndsAListByCount` shows it.

Topic: Expiry
