# 4011. A looser policy succeeds though no peer has it

Found by a model that tested from outside. A node still heard its peers, which no longer heard it. `retain --all` exited 0, and they dropped by the mistake.

**Cause.** The first fix of 3522 asked only whom the node had heard.

**Fix.** A peer must also confirm the record. That is one peer's word: no message says which records each node holds.

**Test.** `TestAPolicyThatNoPeerConfirmsIsNotKnownToHold`.

Topic: Expiry
