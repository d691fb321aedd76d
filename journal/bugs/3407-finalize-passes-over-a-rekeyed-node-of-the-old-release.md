# 3407. Finalize passes over a rekeyed node of the old release

Found by a model that tested from outside. After a node of the previous release is rekeyed, `upgrade finalize` passes without it, and the node can no
longer start.

**Steps:** two of three nodes are upgraded, and `finalize` is refused for the third. That one is stopped, and enrolled again with `--replace`. Before
it has run again, `finalize` is tried once more.

**Right:** it is still refused.

**Promise:** "`finalize` is refused while any node on the roster, even one that is down, last ran an older release." (docs/operations.md)

**Cause:** `newBundles` in internal/cluster/bundle.go signs the new key's address with the release and level of the command, and not with those that
the node last announced.

**Fix.** Until it has run, a new key has the release that its name last announced. The test is `TestANewKeyHasTheReleaseThatItsNameLastRan`.

Topic: Running a lab
