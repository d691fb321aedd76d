# 3652. A joined row has the messages of one member

Found by a model that tested from outside. A joined bug's row on the page has the group's count beside the messages of one member.

**Steps:** join two findings, of which the second has three witnesses, and list joined bugs. The group's page also omits a rival verdict on its other
member.

**Right:** the row has at least as many messages as its count.

**Cause:** withGroupNumbers in internal/web/page/findings.js takes the group's numbers, and those lack `claims`.

**Fix:** `group` has `claims`, and an explanation has `joined_rivals`: the other verdicts on the group's other subjects. The page, `explain` and MCP
show them, since all three left them out. That costs an explanation one scan for each joined subject.

**Test:** `TestAJoinedBugIsShownByItsWholeGroup`, in Chromium, which failed before.

Topic: The API, clients and the page
