# 11708, 12111. `next` dealt the members of a joined bug one by one

A model testing real processes found it. A bug's two witnesses were each given the other's finding, though neither could raise the joined count. Three verifiers were given three members of a bug that needed one.

**Cause.** The need came from the group, but verdicts and offers were looked up by the single finding.

**Fix.** Both are looked up for every member, nodes rank a group by its oldest, and an answer has one member at most. An offer still names its own finding, so notices are unchanged.

**Cost.** A verdict is looked for in each member, of which there are 256 at most.

**Test.** `TestNextDealsAJoinedBugAsOne`.

Topic: The API, clients and the page
