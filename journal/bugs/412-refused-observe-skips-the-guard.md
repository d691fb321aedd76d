# 412. A refused `observe` skipped the guard when it was repeated

Found by a model that tested the clients. Hearsay was refused in a split, since the node lacked the finding. After the heal the same call made the count 2: it had been pinned, and a pinned call passed for a retry that needs no guard.

Every `observe` now meets the guard, which costs a retry a few reads. A real retry passes, since its agent is by then the first giver of some piece.
The row "a refused observation meets the guard again" of [415](415-when-a-repeated-call-is-new.md)'s test was answered "Count 2" without the fix.

Topic: The API, clients and the page
