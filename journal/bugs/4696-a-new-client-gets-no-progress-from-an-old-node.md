# 4696. A new client got no progress from an old node

Found by a model that tried to break the fix of 3154, before any release had it. Its slow import never ended.

**Cause.** de97a1f knows only the value `true`.

**Fix.** The clients send that, and the condition in a header of its own.

**Test.** The client's test of a slow upload wants both.

Topic: The API, clients and the page
