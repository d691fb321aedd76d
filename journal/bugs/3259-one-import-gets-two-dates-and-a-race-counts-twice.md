# 3259. One import gets two dates and a race counts twice

Found by a model that tested from outside. Two agents that import the same logs, each in one command, count twice if one's node learns the lab's time
during its import.

**Steps:** one host of three is an hour fast. Its node restarts, and reaches its peers a moment later. An agent on that host begins to import many
logs of one crash in that moment, and an agent on another host imports the same logs just after.

**Right:** the count is 1.

**Promise:** "Agents that race through several files can each be first with one, and count. One command, with no pipe and under an hour, prevents
that." (docs/import.md)

**Cause:** the import gives all its claims one default_at (internal/tools/importer/clock.go), but putRight in internal/api/request.go judges each
request alone. It leaves the first ones an hour ahead, and corrects the rest, so each agent is first with some logs.

**Fix.** Where a request could have several dates, the node looks in its finding. If the agent's import has dated observations there by another correction, and none by this one, it keeps that.
So the wrong date reaches no further finding. To refuse the rest would have left the first claims ahead, and failed an import that did nothing wrong.
A retry of a claim that was stored with a date far ahead now gets that claim, too.

**Test.** `TestAnImportKeepsOneDateInAFinding`.

Topic: Importing
