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

**What is left.** Text that was read by another route, or from an earlier process of the server, is known only as a whole URI or hash.
