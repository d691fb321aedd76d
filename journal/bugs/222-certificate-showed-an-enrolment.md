# 222. Anybody who connected to the peer port got the node's enrolment

Found by a model that tested the guards.

A TLS server sends its certificate before it has seen the caller's, and ours carried the node's signed enrolment: the lab's id, the node's name and when it was enrolled. The threat model says that an outsider gets no record.

A listener's certificate now carries the record sealed with AES-GCM, under a hash of the authority's public key, and has no name. Every member has that key, and it is never on the wire: records carry only 8 bytes of another hash of it, and
an Ed25519 signature does not give its key away. A dialler sends its own certificate only after it has checked the listener, so that one stays plain.

| Option | Why not |
| --- | --- |
| Leave the record out, since the dialler knows whom it dials | It may know an older key of that name. A rekeyed node that cannot dial out would never be met. |
| Send it after the handshake | The dialler would have shown its own to an unchecked listener. |
| Say in the threat model that it is public | That is a weaker promise. |

Without the fix, `TestACallerWithNoKeyIsShownNoRecord` found the name and the record in the certificate. The cost is 28 bytes and one decryption for each handshake.
The node's public key still shows, as TLS needs, and a revoked node can still open the seal. A node of 0.2.0 that dials a newer one now fails in the handshake, a step sooner than before.

Topic: Running a lab
