# 467. MCP's guard missed evidence that was read before it was withheld

**Found by** a model that read the fixes and tried to break them.

**How it showed.** An agent read a finding, its witness was withheld, and the agent observed with a URI from the body, or one that the answer had cut short. The count rose to 2, and the text was public again.

**Cause.** The guard asked the node, which matches only the whole of a withheld URI, and gives no withheld body.

**Fix.** The server remembers a digest of each piece that it shows, with its finding and claim (`mcpserver/shown.go`). The guard heeds that memory only where the claim is now withheld, so in every other
case the node still decides, and an expired claim refuses nothing.

**What did not work.** Matching a part of withheld text on the node would let any reader spell it out, which was [246](246-like-confirms-part-of-a-withheld-uri.md). Refusing every observation of a finding with a
withheld witness would dismiss true ones, as in [464](464-withheld-hash-refuses-a-true-witness.md).

**Test.** `TestMCPKnowsWhatItShowedOfAClaimThatIsNowWithheld`. Without the fix the cut URI was published.

**Cost.** Up to 200,000 digests in the server's memory, and one more call for a piece that it has shown.

## A claim that the node lacks

An agent reads a finding, and its node then comes back with an empty disk, or a balancer picks one that is behind. The guard asked only that node, so the echo was published. It now heeds its memory also where the node answers 404 for the claim, or has it pending.
An expired claim still refuses nothing. `TestTheGuardKnowsWhatItShowedOfAClaimThatTheNodeLacks` fails without that.

## What is left

| It misses | One history | The other, with the same calls |
| --- | --- | --- |
| Invented evidence | The model made up `s3://runs/18/asan.log`. | Its run wrote that log. |
| What was read elsewhere, and the node lacks | The URI is from another agent's mail, across a split. | It is this agent's own. |
| A part of withheld text that was read elsewhere | The caller read it before it was withheld: refuse. | It is guessing the text letter by letter: say nothing. |

To ask for a file that the server can read dismisses agents whose logs lie elsewhere, and a model can write a file too. To refuse every observation of a finding that the agent has read dismisses all verifiers. To wait until the node has everything stops publishing in a split.
It is now a limit, and its case is deleted: an agent whose run wrote a log sends the same calls as one that made it up.

## A further attempt

By another model. The server could count a reader's observation only if it had run the tool itself. But a model can have it run `echo`, and a verifier whose jobs run elsewhere would be dismissed.
Or it could record that the agent had read the finding first. But that is true in both histories of the table's first row, as `next` asks of every verifier. These were reasoned, and the histories stand.

Topic: The API, clients and the page
