# 3352b. A resolve dated by its fix hides that fix

Found by a model that tested from outside. A resolve that is dated by its fix is not reopened by crashes in that fix.

**Steps:** a bug is resolved with --at set to the fix's time. One agent crashes the commit before, and two crash the fix.

**Right:** the open count is 0 after the first, and 2 after the others.

**Promise:** the open count "rises again with each agent that sees the bug afterwards" (docs/triage.md).

**Cause:** counting/claim.go, Tested. Code of the resolve's very time passes for old.

**Not fixed yet.** Left to try: take code that was built at a resolve's own time as later than it, and have the recipe and MCP date a resolve by its
fix. In a model that took hidden regressions from 556 to 0. Guessing from the builds that were seen invented 704.

Its case is `test/open/3352b-a-resolve-dated-by-its-fix-hides-that-fix.py`.
