# The node signs a proof

## The problem

A [proof](a-proof-for-a-vendor.md) ended with a hash. Whoever passed it on could take out a retraction, write a new hash, and have it verify with a higher count. Nor did it say how much of the lab its node had seen.

## Options

| The node signs | Verdict |
| --- | --- |
| any hash that a caller gives | Any token would then get the lab's word for a doctored file. Not built. |
| a proof that it builds itself | That moves the gathering, with its 256 MiB and its scratch store, into every node. Not built. |
| **the caller's hash, with its own count, open count and coverage** | Chosen. `verify` refuses a file that counts more. |

Equal counts would be simpler to state, but a bug that gains witnesses quickly could then never be exported.

We first meant to use the node's own key. But its enrolment has the node's address, and a proof promises to have none. So the node signs with the key that it keeps for the caller, as it does a claim. That enrolment names the node too.

## Cost

- The version rises, so that 0.5.0 says why it refuses the file, and does not call it altered.
- Older proofs must verify, so at first a forger could strip the signature, and `verify` exited with 0. [That is now refused](../bugs/8550-what-a-test-of-backups-and-proofs-found.md).
- Whoever holds an agent's key file can sign such a line, as they can a claim.

Topic: Importers, agents and the page
