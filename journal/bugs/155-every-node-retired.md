# 155. With every node retired, each was a lab of one

Found by a model that tested the product. Each side of an even split ran `retire --unreachable`. After the heal all four nodes were ready at "0 of 0", never traded a claim again, and gave 201 for a claim on one disk.

Nodes dial only the roster, and one that has no other node on it takes its own disk for enough. Refusing to retire the last node would not help, since neither side's command did that: only their union did.

A roster that would be empty now holds the retired nodes. They keep their trees, and the usual fractions apply. They are still retired, so none is a second copy: a publish is `local`, and a drain fails. This state ends once a node that is enrolled or rekeyed has [caught up](390-new-node-in-an-all-retired-lab.md).

Without the fix, `TestNodesThatAreAllRetiredStayOneLab` printed "rank 1 was told that claim 151 has a second copy, and it has none".

The cost falls only on such a lab. Machines that were retired long ago count in it again, so it may refuse reads.

Topic: Running a lab
