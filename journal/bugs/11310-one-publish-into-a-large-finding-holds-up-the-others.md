# One publish into a large finding holds up the others (11310)

A model testing real processes had two fuzzers hit one crash 3.2 million times. A third agent reported five of those runs, and agents that were publishing about other things waited 9 s.

## Cause

The reply says whether the claim stands, which there needs [a fold](../design/folding-a-large-finding.md). That was worked out with no deadline, inside the write that single publishes share.

## Fix

An accepted claim is judged after the flush, by its own caller. In a large finding that caller waits 2 s, and then answers without `stands`. The fold goes on for later readers.

## Cost

A publish into a large finding reads its claim twice, and starts a goroutine. A batch still waits for its own findings' folds, which holds up nobody else.

Tests: `TestTheWriteThatPublishesShareJudgesNoClaim` and `TestAPublishDoesNotOutwaitAFold`.

Topic: The API, clients and the page
