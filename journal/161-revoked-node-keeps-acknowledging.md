# 161. A revoked node that keeps running is not told

A lead that the model which fixed 210 reproduced. Peers refuse a revoked key in the handshake, so it never gets the record, and answers 202 for claims that nobody will take. The first fix for 106 told revoked nodes too. Two tests of the threat model rightly failed, and that part was taken out.

**It is open.** Its case is in `test/open`.
