# 101. Rekeying every machine, with a drain before each, lost the lab

Found by a model that tested the operator's tools. After `enrol node --members founders.txt --replace`, each machine in turn was drained, wiped and given its new bundle. Every step exited 0, and none of 1,000 claims was left.

A replaced node left the roster until its new key ran. So each old node came to think that it was alone, and a drain with nobody to ask succeeded ([102](102-drain-with-no-holder.md)). Each new node was alone too, and so was ready at once.

A node whose key has ended now refuses to drain. It says to copy the new bundle over the folder, keep `data/`, and drain then. One that has not heard of its end finds no peer that will talk to it, and waits.

Letting an ended key hand over was considered and rejected. A holder pulls from the node that it relieves, so the old key would need the whole protocol, and a key is often replaced because it may have leaked. The claims are signed by agents, not by the node, so the new key hands them over just as well.

`TestAReplacedNodeDoesNotDrain` printed "it drained to []: <nil>" without the fix. In the reported case the first drain now exits 3. The fix costs nothing.

Topic: The mesh
