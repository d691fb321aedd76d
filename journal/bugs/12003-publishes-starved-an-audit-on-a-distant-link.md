# Publishes starved an audit on a distant link

A model found this on four real nodes in two distant zones. While a node's agents kept publishing, pending claims whose holder had died got no new second copy.

An audit or a loan needed under two open questions on the link, and publishes may keep eight open on a distant one. Both now go by the same cap, and once one has been refused, publishes leave it the next free question.
That delays a publish by at most one answer for each page of an audit.

`TestPublishesLeaveRoomForAnAuditOnADistantLink` in the simulation fails without it.

Topic: The mesh
