# What holds a number down stays

## The problem

No drop may raise a count or reopen a bug. Marking kept what makes a number, but not all that holds one down: a resolve (3502, 3503), an origin's first claim (3255, 3255b), and the links that make a group too large to join (3201).

## The choice

Those stay too. [The counting rules](../../docs/reference/counting.md#what-expiry-keeps) say for how long.

| Tried first | What broke it | Now |
| --- | --- | --- |
| A finding that stays keeps all its resolves | Flaky tests doubled the total, and pushed out 94 of 100 confirmed findings, against 54 before (3731). | It keeps nine, at most three of one origin. |
| The new rules apply at once | Older nodes dropped what newer ones kept, and fetched it back at each cut: 20 fixed bugs paged 223 times (3732). | They start at feature level 4. |
| A marking goes by the lab's present level | A node that made an old cut late undid it (4009). | A cut names its level. |

## What that left

| Bug | What stays now | Not chosen |
| --- | --- | --- |
| 4008, 4190: a returning node's witnesses outlived the resolve | In a cut that was proposed while a node was away, the last resolve of the findings that were resolved last, within a 32nd of the total | Dropping those witnesses unshared, which is the loss of 3520. Keeping all resolves then, since in a large lab some node is always away. Keeping them with nobody away, which was built first, and only took room. |
| 4191: one void took an origin's three resolves | The first resolve that closes each origin's witnesses, up to nine | The first after every kept claim. Each resolve keeps a parent, which could keep an earlier resolve, without end. |
| 3357: a copier came to have its own evidence | The first givers of a kept claim that has none of its own | Every claim with new evidence, which is nearly every claim. The givers of all shared pieces, which can chain. |
| 3526: a large voided import counted again | All of it with no total, and up to a 32nd of a total | No limit under a total, where a flood would push out confirmed findings. |

The resolves were at first limited by their number, and their ancestors then [took the whole total](../bugs/4650-fixed-bugs-push-out-open-ones.md).

## Cost

Resolves, their parents and those links take room, and can outgrow a total. Marking evaluates more findings under one. A bug still reopens if all its kept resolves are withdrawn.
Marking now reads the claims of each finding that has several signers and stays only in part, for their evidence. That was not timed. A voided flood with keys stays until its agent is revoked or a total is set.

Topic: Expiry
