# 475: The guard took a deriver for the author of a log

**Found by** a model that tested the clients.

**How it showed.** Bo derived `exploitable` from Ada's crash, and cited her log. He could then observe `exploitable` with that log alone, and counted. Ada, with her own log, was told to relay Bo.

**Cause.** A trace kept the first giver that it met. It meets a finding's own claims, Bo's derivation among them, before the roots beneath them.

**Fix.** The giver with the earliest id wins, in whatever order they are met. That also holds between a hash and a URI: had Bo hashed Ada's log, the match by hash would have outranked her earlier URI.

**Test.** `TestTheGuardTakesTheEarliestGiverForTheAuthor`, with and without the hash. Without the fix Ada was refused, and Bo got no error.

**Cost.** One more read for a piece with both a hash and a URI, where the hash is already known.

Topic: The API, clients and the page
