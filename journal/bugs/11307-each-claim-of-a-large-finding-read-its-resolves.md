# 11307. Each claim of a large finding read all its resolves

A model testing real processes found it. A crash with 40,000 runs had been resolved ten times. Each of its claims then took over 20 ms to read, in place of 0.03.

**Cause.** A claim that the fold omits is evaluated with its group, and that evaluation took in every resolve. Each was decoded again, with up to 32,768 names.

**Fixed.** Resolves are taken in only to tell whether a claim is open. A status does not depend on them.
A request also keeps its last such evaluation, since a list of claims that share one report evaluated that whole group again for each of them.

`TestTheClaimsOfALargeFindingCostNoMoreForItsResolvesOrItsGroups` shows both.

Topic: Counting
