# 215. What escapes a revocation, a void or a retirement

Noted by an earlier reading ([identity.md](../design/identity.md)). It has three parts, all now fixed.

## An enrolment that the revoker had not seen: fixed

A revocation covered the enrolments with no greater `issued`. If an agent was rekeyed from a fast clock on one side of a split, and revoked on the other, the new key escaped, and `revoke` reported success.

Clocks cannot order two records that did not know of each other, so now the enrolment must prove that it came after. It carries the `issued` of the last revocation that its signer knew of its name or its node.
A revocation covers every enrolment that does not follow it. That is still a function of the two records alone, so withdrawals only grow. Revocations by earlier releases keep their meaning, or every name that
was enrolled again under those would be revoked. Founders are exempt, and have [a rule of their own](213-restore-revived-a-revoked-agent.md).

Without the fix, `TestARevocationCoversAnEnrolmentThatDidNotKnowOfIt` printed "an enrolment from a fast clock escaped the revocation", for an agent's revocation and for its node's.

The cost is 2 bytes in a revocation, and 10 in an enrolment that follows one. A name that is enrolled again through a node that has not heard of its revocation, or by an older program, is revoked when the two meet,
and must be enrolled once more. One number stands for all that the signer knew, so an enrolment that knew a later revocation still escapes an earlier one that it had not seen.

This rule covered too much, and [388](388-a-repeated-revocation-ended-the-new-key.md) narrows it.

## A retired node could still publish: fixed

A retired node that was left running took its agents' claims. They came after its drain, so stopping it could lose them, and no other node's `connected` spoke for them.

It now gives 403 to publishes and imports, as their bodies come and again after signing, where [210](210-ended-token-in-open-requests.md) checks the token. It still reads, exports, drains and hands over. A lab whose nodes are [all retired](155-every-node-retired.md) goes on publishing, since those nodes are its roster.

Only the node itself can refuse. Peers must take its claims, or it could not hand over what it alone holds, and they cannot tell when one was signed. So one that has not heard of its retirement still publishes, and `revoke node` is what shuts a hostile machine out.

Without the fix, `TestARetiredNodeTakesNoClaims` got 201, also for a request that was open as the record came.

The cost is availability, and it had kept us from this fix. After `retire --unreachable --yes` on the wrong side of a split, the retired machines take no claims until each is rekeyed. The command says so when they are most of the lab. Each publish also reads two maps a few more times, which we did not measure.

## A backdated claim escapes a `void`: fixed later

A void names a span of `at`, which the agent chooses. No rule over today's claims can do better. We ran one node twice from the same empty folder. In one run the agent observed at time T. In the other it observed 20 s later, with `at` set to T. The claim's id and the node's digest were the same in both. Counts are a function of claims and records, so a void of those 20 s that is made from them takes both or neither, and it must leave the honest one.

So a fix needs a second time, from the node that signed. Each place for it that we worked through fails:

| Where | What goes wrong |
| --- | --- |
| In the block | The id then depends on when it was sent. A retry, or a file that is imported again, makes a second claim, against the promise that the same `at` gives the same id. |
| Nowhere: refuse an old `at` | Late retries and imports of old reports are refused, and a backdating within the allowance still escapes. |
| Each node notes when a claim arrived | Nodes disagree. After a split or a refill, honest claims arrive within the span, and a void cannot be undone. |
| The signing node notes it, and `void` adds a void of one microsecond for each such claim | The note is lost with that disk, and out of reach when that node is. Records are kept for ever by every node: 100,000 such voids, as for one backdated import, took 11.6 MB, and made each later change of records take 0.17 s before any write. |
| A second signed block for each backdated claim | This could work. It needs a new kind of block and a feature level, doubles an import of old reports, and leaves a claim counted wherever its second block has not arrived. It cannot cover what is stored already. We did not build it. |

`void` said that it had voided what the agent "signed" in the span, and now says "dated". `void --since` with an early enough time, or `revoke`, takes such a claim, with honest ones.

The fourth option was built later, with neighbouring dates joined into one void: see [the node's record of arrivals](../design/arrivals.md). The test is `void-misdated.txtar`.

## A claim that is backdated after the void is signed: fixed later

A void that ended in the future missed these, since no command ran to sign a further one. We first had the node answer 503 to a new claim whose date would escape any void of the present.
Three runs of `TestAvailability` failed: they void the next two seconds with `--dated-only`, which promises to leave such claims. The record did not say which kind it was, so that was undone.

From feature level 4 it does. The node refuses such a claim with 422 only under a void that is marked as ongoing, so that no client retries past the span's end by itself.
To date the claim within the span would change its id, and to have the command wait for the span's end would leave the claim counted meanwhile.
The tests are `void-ongoing.txtar` and `TestNoDateEscapesAnOngoingVoidUntilItEnds`.

## Still open

A node that has not heard of a void takes such a claim. Running `void` there again covers it.
A void also only warns of a backdated claim that is pending, since no node notes when that came. Left to try: note that in the pool.
A further void also takes a later honest claim with one of its dates. A record that names ids would not, but needs a feature level and a rule of the count. Neither was built.

Topic: Running a lab
