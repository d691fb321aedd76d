# 415. A second `retract` over MCP said "stored" and withdrew nothing

Found by a model that tested the clients. [412](412-refused-observe-skips-the-guard.md), [416](416-retract-after-another-route.md), [417](417-observe-after-expiry.md) and [419](419-resolve-published-twice.md) have the same cause.

## How it showed

An `observe` was lost, the agent retracted, the repeated `observe` counted, and the same `retract` was answered with the old retraction's id. The count stayed 1.

## Cause

A tool call has no key, so the server pins a time to equal arguments, and must decide when a repeat is meant anew. It had a rule for each kind. That for retractions went by what the process had itself published for the first time, and not by the node.

## Fix

One rule (`mcpserver/repeat.go`): a repeat is sent with its pin, and then the node is asked whether that claim is *spent*, by a later claim or by expiry. If so the pin goes, and the call is sent once more.
A retraction is spent when its agent has a statement in the finding that it does not withdraw. A first call that is refused for good leaves no pin. If the node cannot be asked, the call fails and may be repeated, where it used to pass for a retry.

Dropping a pin once its call is answered would be simpler. But the server cannot know that the model got the answer, and a repeat after a time-out would be a second claim.

## Test

`TestMCPKnowsWhenARepeatedCallIsNew` has a row for each bug. Without the fix, this one got "Count 1" for "Count 0".

## Cost

A repeated retraction lists the agent's claims in the finding. A retry that arrives after the agent has observed again withdraws that too: the two cannot be told apart.

Topic: The API, clients and the page
