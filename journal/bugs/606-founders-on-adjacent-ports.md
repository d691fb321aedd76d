# 606. `cluster init` took members whose lab could never start

Found by a model that tested the importers and the files that people write.

Two founders on one machine had ports 7401 and 7402. A node's API is one port below its peer port, so the second's was on the first's. One died with "address already in use", and the other waited for it for ever.

Only peer addresses were compared. `cluster init` and `enrol node` now also refuse a list in which one node's API falls on another's peer port: the same DNS name, which listens on every interface, or the API's own IP address.
Choosing another port would have left the API where no page of the guide says it is. Two names of one machine are still not seen as one, nor is a new node compared with those enrolled earlier.

Without the fix, two rows of `TestBadMembersAreRefusedByCause` "gave <nil>". It costs nothing.

Topic: Running a lab
