# 220. A caller with no token locked every agent out

Found by a model that tested the guards.

A process opened 8,300 connections, and on each sent `GET /healthz` with a `Content-Length` and no body. All of an agent's 100 publishes then failed.

At its limit the server closed the connection that had been idle longest, and took any other for busy. But net/http waits for a body that nobody wants, and a stranger can stall a refusal or a reply as well. None of that is in any agent's share.

Refusing bodies on public calls would have closed one door of several. So the default is turned round: any connection may be closed to make room, oldest first, unless its handler keeps it (`httpserver.Keep`).
The API keeps one only while it works for a caller that has shown a token, where budgets bound each agent. A connection is now closed beneath its TLS, since a polite close waits for the very caller that has stalled, and no connection is accepted meanwhile.

Without the fix, `TestStalledRequestsOfStrangersKeepNobodyOut` printed "a request for /stranger was not let in". `TestStrangersMakeRoomForAgentsAndEndNoStream` loses its stream if the API keeps nothing. The first script now gets 201 for 100 of 100.

Each call takes the table's lock twice more. A flood still closes agents' idle connections, which the clients open again, and can cut off a slow read of `/metrics` or the page.

Topic: The API, clients and the page
