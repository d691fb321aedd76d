# Counting methods

**The problem.** A model that tried the product as a user ran five jobs on one model and one prompt. They made count 5, nodes 5 and own evidence 5,
though they would share every mistake. Block version 6 had a field for the method, which nothing read or wrote.

**What to count.** Three readings of "the distinct methods among the counted origins" were weighed. Only the last was built.

| Reading | Flaw |
| --- | --- |
| Those of all standing claims | One agent meets any `min_methods` alone, by repeating itself under new names. `methods` could pass `count`, so the index's lists by count could not serve the filter. |
| That of each origin's witness, as `nodes` does | An agent that was counted before it began to name its tool never shows a method. |
| For each origin, that of its first standing claim that names one | An agent that really ran two tools shows one. It is still one agent's word. |

An origin with no method adds nothing: "unknown" may well be the same model. Names are spelt as verdicts are, so `Model-X` and `model-x` are one.

**Where it is worked out.** In the reckoning, beside the witnesses, so retractions, voids, copies and a watch's history need no rule of their own.
A step keeps a 64-bit hash of the name. A finding with a method is marked irregular, as one with a retraction is, and its readers go over its steps, which they cache.
Keeping a set of methods in each finding's sum would have spared that, at a cost in the writer.

A claim with no method pays a few comparisons with zero, 8 bytes in the memory of a reader or a marking, and no byte of the index. The obvious place for the hash, after `built_at`, would have moved
every later bit of a note's sparse mask, and so lengthened the notes of claims that have no method. It goes last instead.

**Expiry** keeps the ends of each stretch of an agent's plain observations. A stretch now has one method, and keeps its lowest id too.
Keeping every claim that has a method, as is done for `built_at`, would have made naming one's tool a reason for the store to grow.

**Tests.** A third of the statements in the store's random worlds now have a method. The oracle works `methods` out by itself, for lists, watches and expiry.
`methods.txtar` has the five agents.

Topic: Counting
