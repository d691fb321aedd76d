# 12113. A slow read lets an echo past MCP's guard

A model testing real processes found it. When one read took over 3 s, evidence from beneath a derivation passed, and the echo counted.

**Cause.** That search dropped its errors and its own time-out, so that one vast derivation could not keep others from observing.

**Fix.** An error fails the call, and so does a first time-out. If the next search of the same findings runs out of time too, it goes by what it has read. So a node that is slow twice in a row still lets such an echo pass.

**Cost.** Beside a vast derivation, an agent's first `observe` must be repeated.

**Test.** `TestMCPGuardPassesNoEchoForAReadThatFails`.

Topic: The API, clients and the page
