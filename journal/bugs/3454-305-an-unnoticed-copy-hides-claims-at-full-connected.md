# 3454. An unnoticed copy hides claims at full connected

Found by a model that tested from outside. While a copy of a node's folder runs unnoticed, an answer at full `connected` lacks a claim that it
acknowledged (305 rest).

**Steps:** a node is moved by the guide, and its old folder is not yet deleted. The old machine then boots while it is cut off (DOOR=boot). Or the
node's folder is copied while it runs, it is cut off by a firewall that resets, and the copy starts (DOOR=reset). The process that is cut off
acknowledges a claim, and a peer is asked for it.

**Right:** a refusal of the publish, the claim, or less than full `connected`.

**Promise:** "At 5/5 an answer, even a 404, reflects every `stored` and `local` that was given anywhere before `synced_at`." (docs/reference/api.md,
which goes on to except these cases; docs/guarantees.md does not)

**Cause:** Table.Probed in internal/mesh/health/duplicate.go takes a refused connection for the other process's end, and a process that has reached no
peer since its start acknowledges claims all the same.

**Not fixed yet.** Left to try: tell a copy that takes over the folder's name by its inode. A copy that has never reached the lab looks like a
restart.

Its case is `test/open/3454-305-an-unnoticed-copy-hides-claims-at-full-connected.py`.
