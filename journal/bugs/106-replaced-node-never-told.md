# 106. A running node never heard that it was replaced

Found by a model that tested the operator's tools. After `enrol node --replace`, the old node went on giving 202s that no peer would ever take. Its log and status blamed the network, and `drain` never ended.

Peers drop a node's links the moment they have the record that ends its key, and so before they pass that record on. After that they refused it in the TLS handshake, which can carry no reason that it could trust.

Sending the record before dropping the link would not reach a node that was down or cut off. So the telling happens when it dials, which a node with no links does every second. The listener finishes the handshake with a superseded key, sends the enrolment that supersedes it, discards whatever comes, and closes within a second. The protocol's machine never hears of the connection.

A node that knows its key has ended takes no agent's token, even of an agent that was not given a new key, since nothing that it published could spread. It answers 401. That reply, `/healthz` and `drain` all say to copy the new bundle over the folder and keep `data/`. Stopping the process was the other choice, but a node that was handed its own replacement must still pass that on, and under systemd it would restart for ever.

The roster found this node by name, so an old process took itself for its successor. It now goes by enrolment.

The first version told revoked nodes too, and `TestStrangersGetNothing` failed. The test is right: a revoked machine is taken to be hostile, and the threat model says that it cannot connect. It is still refused in the handshake, so one that runs on gives 202s that never spread. They would not count anyway.

Without the fix, `TestAReplacedNodeIsToldAndKeepsItsClaimsForItsNewKey` never saw the token end. `TestWhoGetsThroughTheHandshake` now expects `Peer`, not the handshake, to refuse a superseded key.

[161](161-revoked-node-keeps-acknowledging.md) has since moved the telling into the handshake, for both kinds of key, and removed the frame.

The cost was one kind of frame, and that the holder of a superseded key learns one record, with its successor's public key and address. What the node acknowledges before it can reach a peer stays on its disk for the new key to hand over.

Topic: Running a lab
