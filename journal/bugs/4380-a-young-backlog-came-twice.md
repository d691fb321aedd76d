# 4380. A young backlog came twice, once uncompressed

A model that reran CI saw `TestANodeThatCompressesPullsItsBacklogCompressed` fail on busy cores. We saw it in 2 runs of 48: the node had received 1.1 and 1.7 MB for a backlog of 2.

The test was right. When a node that was alone gains a child, it sends down all claims of the last 2 s that no wave has brought back, while the child pulls the same ones. On busy cores, the test's second node had stopped before it sent its wave.
We infer this from the sizes, which are one and two frames of a wave: with a log of frames, 100 runs passed.

A node that was alone now leaves more than a full wave of such claims for the pull. `TestWhatANodeTookAloneIsOnlyPulled` received 6,000 blocks for 3,000 before. It was also one cause of [1944](1944-some-scenarios-fail-on-a-few-seeds.md).

Topic: The mesh
