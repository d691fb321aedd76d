# 11405. MCP's echo guard refuses the agent that ran the tool, if another agent's copy of its log came first

A model found this on real processes. It is open. [Its case](../../test/open/11405-a-copy-makes-the-guard-refuse-the-agent-that-ran-the-tool.py) is expected to fail.

A sweeper imports a shared folder with --copy, as the manual says. The model that ran the fuzzer then calls MCP's `observe` with the hash of its own log.
It is told that this is not its own observation, and to relay the copy. It has given the hash already, so nothing is left to try, and the crash counts 0.

**Promise:** a real finding is not dismissed as an echo. with docs/reference/counting.md: a copy "is never the first to give a piece of evidence".

**Cause:** internal/tools/mcp/guard.go:copiedFrom takes a copy for a first giver, since query/givenevidence.go:Evidence does not mark one.

**Fix:** mark a copy's pieces in that list, and refuse nobody for another agent's copy.
With CONTROL the sweeper comes second.

Topic: Counting
