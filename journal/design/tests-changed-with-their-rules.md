# Tests that changed with their rules

Several rules were removed or replaced after 1a5a7f9, and their fault tests changed with them. A second model, which had written none of the changes, read them against 1a5a7f9.
It ran only what is said to have been run. **No seed was changed. Three checks are restored, and one test that CI does not run turned out to fail.**

## Restored

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestExpiryThroughDamagedLogs` | It ran only on the product, whose feeds now hide the needless returns that it exists to find | It runs on both builds. No return was needless, but both failed on another check, since fixed: [1341](../bugs/1341-damage-leaves-an-expired-claim-pending.md). |
| `TestExpiryThroughSplits` | It ran only on the build that shows returns. So the product's own feed, which could pass over too much, met no split. | It runs on both, and both passed |
| `TestACutLeavesThePoolAlone` | It no longer asked what becomes of the copy of a waiting claim's child | It wants that gone at the next cut |

## Weaker, because the rule is

| Test | Verdict |
| --- | --- |
| `TestNoPublishWaitsLongWhileOthersAreRefused` | A refusal must come as soon as before. A batch that is let in now has no limit, since it goes at the lab's pace. The old check passes on 15 seeds of 16. On seed 8 the batch is let in and takes 174 s, in a lab that stores about 10 claims a second. |
| `TestALargeBatchIsStoredOnlyAsFastAsTheLabKeepsUp` | Its limit of 40 s for a lab that stays behind went with that rule. The other limits are the same. |
| `TestADrainPassesOnAnOldCopyAsACopy`, and the store's tests of old copies | They are turned round, and as exact. `TestAnOwnClaimThatDamageOrphanedStaysUntilItIsPurged` held 1341's answer, and went with its fix. |
| The tests of the undo, of a crash's twins, and of guesses at secrets | They went with their code. Only their names were read, but for the undo's power cut, which lives on with the same world and a wider choice of moments. |

## As strict

| Change | Why |
| --- | --- |
| The checker's retractions | Before level 3, "may withdraw" and "must withdraw" both come to the old rule. At level 3 they differ only for a claim that the audit lacks. |
| The checker's reports and keys | With neither, each formula comes to the old one. A publish that is answered with an earlier claim has a check of its own. |
| The workload | The random draws are the same. At level 3 a quarter of the claims with a run get a copied file's name as their run, so it is not quite the old traffic. |
| `void --dated-only` in the lab | It is the old void. So no fault test has the new default. |
| The planted bugs | Two are new. The missing flush now spares 3 s, which makes it no easier to catch. The lost pair of witnesses must now break "survives" in place of "falls", which has a planted bug of its own. |
| `TestAnyMajorityRestartsAndNoFewer` | The old test wanted a claim whose two copies were both on stopped nodes. It is now wanted once they start. |
| `TestANodeThatIsBehindKnowsTheCutInForce` | It allows a later horizon, since the sealed one may be ahead. Its limit is the same. |
| The simulation's `offer`, `confirm` and `drain` | They follow the product, at the same rates and limits. The check of a second copy has gained zones. |
| The store's oracle, and `AcceptedAt` | The oracle has the new rules. That field is the node's own, and nothing else is left out of the tests of damage. |
| `converge`, and the cut after a grace | See [their own check](two-replaced-checks.md). |

Two simulated tests are stricter: the stalled disk, and the deep tree.

## Still unchecked

- No planted bug shows that the checker would catch a wrong key, and the workload seldom signs a repeat.
- Drains, power cuts, wrong clocks and slow disks under a policy run only on the build that shows returns.

## The last changes

A third model, which had written none of them, read these and ran none.

| Change | Verdict |
| --- | --- |
| `TestAnyMajorityRestartsAndNoFewer` | The old test was wrong, and the new one also wants every claim once all have started. It does not ask that the claims it excuses are few, or had two copies. |
| `TestARootTellsAtOnceThatItIsFarBehind` | Its workload changed, and its limit did not. It is stricter about its rule: the next wave is 450 ms away, not up to 175, so none can pass for the alarm. It no longer tries a busy root, and its commit does not say how the old test failed. |
| The checker's `mayComeBack` | Looser, as the rule is, and only for a voided claim with a key. No run needed it, and it does not ask when the void came. Nothing in the checker demands that such a claim stays. |
| `TestAVoidedLogCountsOnceItsClaimHasExpiredUntilItIsRetracted`, removed | It held 479 as a rule. Its last step was right, and was lost: no test of real processes imports a retracted log again after expiry. The store's oracle does keep every retraction. |
| `TestAnOwnClaimThatDamageOrphanedStaysUntilItIsPurged`, removed | It held 1341 as a rule. Its successor is stricter, and `TestClaimsThatArePurgedBehindDamageComeBack` has the purge. |
| `TestOneProcessCountsOnceBesideImportsOfTheLastRelease` | **Weaker at level 2, because the product is.** The old test was right, and two histories of one process now count 2 there, as in 1a5a7f9. The README says so. Level 3 is stricter. |
| The planted `no-flush` | As strict. The bug does less harm, and the checker must still catch it. |
| `TestFromNowAgreesWithWhatTheNodeHadSaid` | The old test was wrong to take a fall for a page. Rises are checked as before, and a false fall fails. A missing one does not, as before. |
| `TestWhatStoodIsWhatTheStoreHadSaid` | The old test was wrong to take a page for the list. The comparison is the same. |
| [633](../bugs/633-tests-of-delay-on-other-seeds.md) | **Half fixed, and not closed.** The load is back, and 243 ms fell to 178. But its case wanted 6bb436f's 165 ms, and was removed while it would still fail. The limit is 200, and 8 seeds were run of 55. The rest is the price of longer waves, and should be listed as that. |

Topic: Tests
