# 253. A moved agent escaped its revocation

Found by a model that tested the operator's tools.

## How it showed

A node had been revoked and enrolled afresh, long before. In a split, one side revoked an agent, and the other moved it to that node. After the heal its token still got 201, and it counted.

## Cause

An agent's enrolment had one `follows`, the later of the last revocations that its signer knew of the agent and of its node ([215](215-what-escapes-a-revocation.md)). A revocation covers what follows nothing later than it does
([388](388-a-repeated-revocation-ended-the-new-key.md)). The node's old revocation raised the number, so it passed for knowledge of the agent's. The converse was so too: knowing the agent's revocation escaped the node's.

## Fix

The enrolment has one number for each of the two, and a revocation is compared with the one of its own kind. It is still a function of two records, so withdrawals only grow.

The second number is stored as its difference from the first. A record without it then means just what it did, and most enrolments gain no byte.

| Option | Why not |
| --- | --- |
| Store the second number itself | Records leave out zeros. A lab from an earlier release has no founding, so "knew of none" is 0, and could not be told from a record that has one number for both. |
| Raise each revocation above all the node revocations that its signer knows | It fails when the node was revoked on the mover's side. It also ends keys that were signed to undo a repeated revocation. |

## Test

Without the fix, `TestKnowingOfOneRevocationEscapesNoOther` printed "the moved agent escaped the agent's revocation", and the same for the node's.

## Cost

Up to 11 bytes in an agent's enrolment, only where its name or its node has been revoked. Enrolments that were signed before this keep their one number.

Topic: Running a lab
