# 830. A node that missed its peers' rekeying came back as a lab of one

Found by a model that followed the operator's guide. One node of four was down and retired, and the other three were rekeyed. Started again, it was ready at "1 of 1" for 8 to 36 s, gave old counts, and answered 201 with one copy.
A new machine that was installed after the founders' rekeying did the same with an empty store. Of two such nodes, one drained to the other. If the rekeying's `--peer` was not where the folders listen, it was still alone when the run ended, after 20 s.

**Cause.** A handshake brings the peer's new enrolment, but not its address. The name left the roster, and the link, which was made for the old key, was dropped before records were traded. So each peer that it reached made the roster smaller.

**Fix.** A key whose address is not known has the place of its name's last key that had one. The node then still waits for that peer, and dials it again where it has just answered.

Reading showed a second way to hold a part of the records: more than 1,024 travel in several frames, and a retirement could come a frame before the addresses of the nodes that took over. Retirements and revocations of nodes are now sent last. That was not shown on real nodes.

**Tests.** Without the fix, `TestANewKeyAloneChangesNobodysPlace`, `TestNoPartOfAPeersRecordsLeavesANodeAlone` and, on real nodes, `TestANodeThatMissedARekeyingFindsTheLab` fail.
The returning node is now level about 0.1 s after its start: retired or not, in a lab of two, as a new machine, and with the wrong `--peer`. The drain hands its 200 claims to the live lab.

**Cost.** No format or message changes. A name that was enrolled again with no address, as through a node that had never heard it announce itself, is now waited for until it runs or is retired. So is a lost machine whose name has a new bundle in a restored lab. `roster` left such names out of its members until [882](882-hidden-members-stopped-a-restored-lab.md).

| Try | Result |
| --- | --- |
| Dial the address in the new enrolment | Not built. That is the `--peer` of the command, and the folder keeps its own. |
| Only keep the link, so that records are traded | Not built. The roster would still shrink until they came, and stay so if the link broke. |

Topic: Running a lab
