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

## Cost

Resolves, their parents and those links take room, and can outgrow a total. Marking evaluates more findings under one. A bug still reopens if all nine resolves are withdrawn.

Topic: Expiry
