# 571. A Go stream never resumed behind an HTTP/2 proxy

Found by a model that tested the clients. A firewall forgot the pager's connection. After 45 s of silence the client gave up the request, but under HTTP/2 that leaves the connection in the pool, and every retry went down it.

The client now pings a connection after 22.5 s of silence, and closes it 22.5 s later. The cost is those pings on an idle connection. Turning HTTP/2 off would also have done, and would fail with a proxy that speaks nothing else.
`TestADeadHTTP2ConnectionIsNotUsedAgain` counted one connection for two attempts without the fix. A caller who passes an `HTTPClient` sets its pings.

Topic: The API, clients and the page
