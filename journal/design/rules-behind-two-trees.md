# Rules that the second tree hid

## The problem

CI switches off each of the protocol's rules in turn, and a scenario must then fail. As the second tree landed, 32 of them passed without their rule. A
further one failed only by a panic in the test's own percentile, which used to count and now does not.

Either the rules had lost their purpose, or the scenarios had. We ran each with its rule on and off, and compared every measured value.

| Why it passed | Rules | Now |
| --- | --- | --- |
| The fault was in one tree, and the other carried on. Most scenarios picked rank 0 as the root, and the last rank as a leaf, which is now the second root. | 18 | The fault is in both trees, or the node can join neither. |
| The protocol had become quicker, and the limit was loose. | 5 | The limit lies between the two values, such as 367 and 604 ms in a long overload. |
| The scenario counted the wrong thing, such as blocks where a wave may now only name claims, or never got as far as the rule. | 9 | Each is mended. |

No rule was found to be useless. One limit had been empty: it took one flush for each claim off a count that did not include it.

## What it showed

With both roots frozen, the worst p99 in a lab of 22 was 1.13 to 1.25 s, with or without the rule that leaves an uplink sooner when both are silent. A
root's child has a live inner node as its other uplink, and that goes on sending heartbeats. In a lab of eight, where every node is under both roots, the rule saves about 220 ms.

The tightened limits have margins of as little as 3% on four seeds. Expect a change of pace to move them.

Topic: Tests
