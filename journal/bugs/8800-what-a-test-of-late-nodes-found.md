# 8800 to 8803. What a test of late nodes found

A model that had written none of the code found these, in [the rules for late claims](../design/live-work-comes-first.md). Those rules brought in 8800, 8801 and 8803, and none was released.

| Bug | Kind | What happened |
| --- | --- | --- |
| 8800 | Loss | Five nodes were in one tree, but no pull ended. Each covered only itself, and they made a cut after one grace. Two witnesses on two nodes were both dropped as lone. |
| 8801 | Refusal | The roots answered no pull, and one node restarted every 4 s. The others never asked another peer, and did not agree in 60 s. |
| 8802 | A test | TestAFetchEndsThePeersPullOnAnotherLink lost its link on loaded machines. |
| 8803 | Refusal | A lab of 100 was in three parts. The only node that could dial the third was kept level with the second, over a link of 150 ms each way. On five seeds of eight, the lab did not agree in 60 s. |

**8800.** A late node now stays established, and expiry took that for ready. Its other two guards, the majority and the tenth, both count the trees' members as in touch.
With the earlier rule put back, the scenario passes. Now a node under 45% counts as depleted outside a heal, so its wait for the others starts again.
We could have told expiry that it is not ready, as before. That also makes its marking strict, which costs CPU just when the node is late.

What remains is older: a node that is ready, or in a heal, waits only one grace for members of its trees whose watermarks are old, however many they are.
A first form of the scenario began just after a cut. Each cut counts as a heal, so the nodes stayed ready by receipts, cut again, and lost two witnesses that had never been acknowledged.

**8801.** The search waited for the trees to be still for 5 s, without a bound. It now waits only until the node has been unready for 20 s. The lab agrees in 33 to 40 s on eight seeds.

**8802.** We guessed starvation, since the link was reset after about 25 s. A pause of 8 s before the fetch shows it every time: the store has made a dictionary by then.
The node offers that, and supplies nothing until the answer, which the test's peer never gives. The node's own pull on that link ends it after 20 s. With the store kept plain, the same fetch takes 0.2 s.

**8803.** A pass over the missing nodes stood still during each small pull and the pause after it, and never made that time up. It now keeps its pace if the node is established and its trees are still.
That is no more than a calm lab dials. The same eight seeds agree in 6 to 26 s. A pass still waits if the trees' members keep changing too, so both troubles together may take over 60 s. We did not run that.

Topic: The mesh
