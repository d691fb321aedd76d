# 161. A revoked node that kept running was not told

A lead that the model which fixed 210 reproduced. Peers drop a node's links as they get its revocation, and then refuse its key in the handshake. So it never got the record, and answered 202 for claims that nobody would take.

The first fix for [106](106-replaced-node-never-told.md) finished the handshake with a revoked key and sent it one frame. Two tests of the threat model rightly failed, since a revoked node must not connect, and that part was taken out.

## Fix

The node is told in a handshake that still fails. A listener shows its certificate before it sees the caller's, so the caller now says who it is in its first message: its enrolment's id and a signature, sealed under the lab's key, as its ALPN name. If that key has ended, the listener's certificate carries the record that ends it, in place of the listener's own enrolment. The caller checks the record against the authority, keeps it, and hangs up. From then on its tokens get 403, also after a restart with no peer.

The name decides only which certificate is shown. A caller that lies, or ignores the notice, is refused on its own certificate as before. The signature keeps a revoked node from asking which others are revoked, and the seal keeps an onlooker from following a node.

A superseded key is told in the same way. That removed the frame from 106, and the one case in which a handshake ended well for a key that was not admitted.

| Option | Why not |
| --- | --- |
| Send the record before dropping the link | It misses a node that is down or cut off. |
| Believe the TLS alert | It is unsigned, so any one peer could stop a node, and a restart would forget it. |
| Put every revocation in every certificate | It grows without bound, and tells a revoked node about the others. |

## Tests

Without the fix, `TestARevokedNodeIsShutOutAndItsAgentsUncounted` printed "still 0, want 403". It used to require the 202. `TestANodeWhoseKeyHasEndedIsToldThatAndNothingElse` counts the records that the caller gains. `TestWhoGetsThroughTheHandshake` now calls with a client that ignores the notice, so that it is the listener that refuses, and again requires that of a superseded key. `TestStrangersGetNothing` is unchanged.

## Cost

144 bytes and one AES-GCM seal in each handshake, and one signature to check and one to make for each call by an ended key. A revoked node learns one record, its own revocation. It still gives 202s while it can dial nobody who knows, which no protocol can prevent.

Topic: Running a lab
