# 421. After a lost reply and a long 429, `import` published a batch twice

Found by a model that tested the clients. A batch of 1,000 lines was stored and its reply lost. The retry met the agent's byte limit for longer than the client's 15 s. The importer's own loop then called the
client again, which pinned new times: exit 0, "Published 1000 claims", and 2,000 in the lab.

There were two loops of retries, and the pinning was in the inner one. The importer now pins before its loop, with `client.PinJSON`. The commands and MCP pin for themselves already.

`TestAByteLimitIsWaitedOut` compares the two attempts' bodies, which differed without the fix. The cost is a second pass over each batch, which stops at each line's time and copies nothing that is kept.

Topic: The API, clients and the page
