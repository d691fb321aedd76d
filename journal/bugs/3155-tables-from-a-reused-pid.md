# 3155. Signature tables were taken from a stranger whose pid was reused

Found by a model that tested the unchanged program from outside. A process that could not reach the node's folder had a child listen and exit. The node then started with that pid, and mapped the stranger's tables.

**Cause.** `SO_PEERCRED` goes on giving the listener's number after it has exited.

**Fix.** After looking by the number, the node asks `SO_PEERPIDFD` whether that very process still has it. A proof by passing a descriptor of the folder was not chosen: a stranger could get one from a true maker and pass it on. Before Linux 6.5 nothing is shared, which costs each further node of a host up to 32 MiB.

**Test.** `TestTablesAreNotTakenOnTheWordOfAReusedPid`, which fails without the second look.

Topic: The store
