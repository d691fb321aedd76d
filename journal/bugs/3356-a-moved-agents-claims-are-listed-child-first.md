# 3356. A moved agent's claims are listed child first

Found by a model that tested from outside. `claims --agent` lists a derivation before its parent, if the agent has had two keys.

**Steps:** an agent's node is cut off, and the agent observes a crash there. The operator moves it to another node, where it observes something else,
and, once the split has healed, derives a verdict from the crash.

**Right:** the list is in the order of acceptance, as the node's feed is, so the crash comes before the derivation.

**Promise:** "With --agent, --on or --about they come in the order in which the node accepted them." (docs/reference/commands.md) No read shows a
child before its parent (docs/guarantees.md).

**Cause:** query/claims.go, source, puts the lists of an agent's enrolments end to end, and does not merge them by seq.

**Fix:** the lists are merged by their order of acceptance, 1,024 at a time.

**Test:** `TestAnAgentWithTwoKeysIsListedInOrderOfAcceptance`, which failed before. The generated histories now check the order of every list of
claims too.

Topic: Counting
