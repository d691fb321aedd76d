# K27. A full node of 0.3.0 stops an upgraded node's reads

It is a known limit, from [the project's own journal](../design/a-drop-is-final.md). A full node of 0.3.0 drops within a policy's grace, and its peers of that release follow. An upgraded node does not, so the smaller group refuses reads.

**Still open, and nothing was built.** To follow would lose claims that a looser policy is promised to save. To take watermarks from another cut would vouch for old claims that were never compared.
Room, a looser policy, `retain --now` or the end of the grace ends it.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Expiry
