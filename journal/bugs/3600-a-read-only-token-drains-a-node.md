# 3600. A read-only token drained a node

Found by a model that tested the unchanged program from outside. In a lab of two, the other node then gave only 202, even after a restart.

**Cause.** Each route had its own flags, and one with none took any token.

**Fix.** [One table](../design/who-may-call-what.md) says who may call each route. A drain needs the operator's token, so `drain` needs `--dir`.

**Test.** `TestEveryRouteWithEveryKindOfToken` fails with the drain open to readers. `TestARouteThatTheTableLacksIsRefused` holds the default.

Topic: Running a lab
