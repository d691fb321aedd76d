# 711. One wiped node stood for a retired lab that was partly rekeyed

Found by a model that read the fix for [527](527-rekeyed-lab-waits-for-a-retired-machine.md). All four nodes had been retired, and three were then rekeyed and kept their data. The fourth lost its disk and started first. It was ready at 1 of 4 with no claims, and gave 404.

Rekeyed nodes are newcomers until they have caught up, and newcomers are not waited for. So the wiped node had met "all the others". A fifth, long retired, had hidden that until 527 took it off the roster.

A retired node whose disk is in doubt now waits for newcomers too. Making them count everywhere would have let a new node acknowledge claims before the lab knew it ([390](390-new-node-in-an-all-retired-lab.md)).

`TestAWipedNodeOfARetiredLabAwaitsThoseThatAreRekeyed` fails without the fix. The cost is that such a node, with no sound majority to catch up from, waits for a newcomer that announced itself and died.

Topic: Running a lab
