# 462: A node that was catching up took no report

**Found by** a model that read the fixes, in code that was not yet released.

**How it showed.** With two of three nodes stopped, `import` of a crash log waited, failed with the refusal of a read, and published nothing.

**Cause.** The fix for [431](431-importing-again-undoes-a-retraction.md) reads the agent's claims first. Such a node takes publishes, but refuses reads.

**Fix.** That read takes a stale answer. Leaving the read out there would bring back even what was retracted on this node.

**Test.** `TestANodeThatIsCatchingUpTakesAReport`, which got `stopped at runs[0].results[0]` and a 503.

**Cost.** A withdrawal that the node has not fetched yet, as after a wipe, is not seen, and its result is published again.

Topic: Importing
