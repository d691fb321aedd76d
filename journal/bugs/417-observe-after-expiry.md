# 417. MCP refused an observation for good, once an equal one had expired

Found by a model that tested the clients. The pinned time had fallen behind the horizon, and a 410 did not drop the pin.

A repeat that gets 410 is now spent, whatever its kind, and is sent once more with a new time: see [415](415-when-a-repeated-call-is-new.md). If the 410 was for a parent, that costs one more refusal.
The row "an observation that has expired" of its test was refused without the fix.

Topic: The API, clients and the page
