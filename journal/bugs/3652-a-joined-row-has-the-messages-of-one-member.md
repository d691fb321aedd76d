# 3652. A joined row has the messages of one member

Found by a model that tested from outside. A joined bug's row on the page has the group's count beside the messages of one member.

**Steps:** join two findings, of which the second has three witnesses, and list joined bugs. The group's page also omits a rival verdict on its other
member.

**Right:** the row has at least as many messages as its count.

**Cause:** withGroupNumbers in internal/web/page/findings.js takes the group's numbers, and those lack `claims`.

**Not fixed yet.** Left to try: give the group's number of claims, and the rivals of all its members.

Its case is `test/open/3652-a-joined-row-has-the-messages-of-one-member.py`.
