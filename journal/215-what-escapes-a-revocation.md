# 215. What escapes a revocation, a void or a retirement

Noted by an earlier reading ([identity.md](identity.md)). It has three parts, of which one is fixed.

## An enrolment that the revoker had not seen: fixed

A revocation covered the enrolments with no greater `issued`. If an agent was rekeyed from a fast clock on one side of a split, and revoked on the other, the new key escaped, and `revoke` reported success.

Clocks cannot order two records that did not know of each other, so now the enrolment must prove that it came after. It carries the `issued` of the last revocation that its signer knew of its name or its node.
A revocation covers every enrolment that does not follow it. That is still a function of the two records alone, so withdrawals only grow. Revocations by earlier releases keep their meaning, or every name that
was enrolled again under those would be revoked. Founders are exempt, and have [a rule of their own](213-restore-revived-a-revoked-agent.md).

Without the fix, `TestARevocationCoversAnEnrolmentThatDidNotKnowOfIt` printed "an enrolment from a fast clock escaped the revocation", for an agent's revocation and for its node's.

The cost is 2 bytes in a revocation, and 10 in an enrolment that follows one. A name that is enrolled again through a node that has not heard of its revocation, or by an older program, is revoked when the two meet,
and must be enrolled once more. One number stands for all that the signer knew, so an enrolment that knew a later revocation still escapes an earlier one that it had not seen.

This rule covered too much, and [388](388-a-repeated-revocation-ended-the-new-key.md) narrows it.

## A backdated claim escapes a `void`: open

A void names a span of `at`, which the agent chooses. Nothing else dates a claim. The node could sign its own time into each, but a request that is sent again must get the same id, from any process and however late.
A void that lists ids has no bound on its size, and misses the other side of a split. `void --since` with an early enough time, or `revoke`, takes such a claim, with honest ones.

## A retired node can still publish: open

Peers must take a retired node's claims, or it could not hand over what it alone holds, and they cannot tell when one was signed. The node could refuse its own agents. We did not make it:
`retire --unreachable` on the wrong side of a split would then stop most of a lab from publishing until each machine had new keys. `revoke node` is what shuts a machine out.
