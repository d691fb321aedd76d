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

## The firewall: fixed

The manifest now records that the folder was copied before its process was known to have ended. A refused connection does not rule that process out. `--moved` does, and the warning says so.

Two promises could not both hold here: that a full answer has every acknowledged claim, and that the doubt ends once the other's address refuses. A firewall's reset and a closed port are the same bytes. We kept the first.

**Test.** `TestACopyIsNotCoveredUntilItsOriginalIsRuledOut`, which follows the warning's advice, and `TestOnlyACopyOfAFolderThatHadNotStoppedRemembersThat`.

**Cost.** A crashed node's folder that is copied to another address needs one start with `--moved`, even if the old machine is up. A folder that is no copy, or a copy of a stopped one, is as before. The manifest has one more optional field.

## What is left

- **The old folder boots, cut off.** It holds and hears just what a node does that restarts in a split, and its peers hold and hear what they do after any move. To refuse publishes there would stop every node that restarts in a split.
- A refusal still ends the doubt once both processes have met, or if the copy is of a stopped folder whose node ran again. A firewall can hide a process then.
- The folder's inode adds nothing. A copy by files already shows by its manifest's time of birth, and a cloned machine has the same inode.

Fixed for the manual's move: [`move_node` takes the key first](../design/a-seal-has-a-size.md#moving-a-node).

Topic: The mesh
