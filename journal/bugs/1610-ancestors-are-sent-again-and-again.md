# 1610. A holder was sent missing ancestors again and again

Found by a model, when shorter waves gave seed 2 of `TestSplitsHeal` another history. The second root received 1.52 blocks for each that it gained, where 1.5 are allowed. On 30 other seeds the most was 1.27, and 1.35 before.

**Cause.** A holder names the parents that it lacks, and the publisher sent those with its own claims again. The holder then named the first parents again too, so each round brought every generation so far.
A chain of 20 took 231 blocks. We first took it for a chance meeting of three publishers, and missed that each one's messages were growing.

**Fix.** Once a holder has a publish's claims in its pool, it is sent only the ancestors that it names. `TestAHolderIsSentEachMissingAncestorOnce` sees 21 blocks, and that seed now has 1.12.

Topic: The mesh
