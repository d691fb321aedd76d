# A retry after a refill makes a second claim (11005, 11006, 13202)

A model testing real processes got a 201, wiped that node while the other holder was down, and sent the request again once the node was ready.
A resolve got a second id and a new list, which closed a later regression (11005). An observation that had followed a retraction got a second id, which did not stand (11006).

## Cause

"I do not hold it" was taken for "it is new" as soon as the disk was trusted, which needs only a majority.

## Fix

A request that is not held, and whose `default_at` is older than both the process and the refill, gets 503 until the node has been in sync with every other. The first attempt has then come back, if anybody had it.
After that such a resolve gets 410, since a first attempt that was answered `local` may be gone for good. A disk that only may be an image, as after a reboot, holds up resolves alone.

## Cost

While another node is down, a refilled node refuses requests from before its refill, and a rebooted one resolves from before its start. The refusal says to send them with no `default_at`. No fresh request waits.
The history checker allows the 410 for a resolve, under the conditions that it already had for other kinds.

A model then found that an MCP agent had no such way out, since its server keeps a call's first time (13202). The refusal now names `default_at` as its field.
On that the server sends a repeated call anew, once its 15 s of retries are spent. A resolve whose first call got no answer still waits, or needs another body.

## What is left

A resolve with only `at` shows no age. A request that a filling node passes to a peer is judged by what the peer holds.

Tests: `TestARefilledNodeMakesNoSecondClaimOfAnOlderRequest`, `TestOnlyAWaitForEveryNodeNamesTheDefaultTime` and `TestMCPKnowsWhenARepeatedCallIsNew`.

Topic: The API, clients and the page
