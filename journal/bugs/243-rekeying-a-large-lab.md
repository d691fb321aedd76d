# 243. Rekeying over about 150 nodes in one command stopped part way

Found by a model that read the fixes and tried to break them. The records go in calls of 1,000, in the order of the members. If the caller's own node was among the first, that call ended its token. The command exited with 1, and the later members kept their old keys. 6bb436f does the same.

The records that end the caller's token now go last, in a call of their own: its node's enrolment with that address, and its agent's enrolment, which may be in another node's bundle.

One call for everything would fit the node's limit of 16 MiB, and would be atomic there. We did not choose it, from reading the protocol: records go to peers in frames of 1,024, and a peer drops the link at the frame that replaces the sender. With a call of its own, the node has first waited for a peer to confirm the rest.

Without the fix, `TestALargeRekeyingOutlivesItsCallersToken` printed "the node did not take their enrolments" with a 401, both for the node and for the agent.

The cost is two more calls. The command is still not atomic: if it is interrupted, each remaining key ends when its new bundle runs, and the error says so.

Topic: Running a lab
