package client

// Meaning says in a phrase what the status promises.
func (s ClaimStatus) Meaning() string {
	return map[ClaimStatus]string{
		Stored:   "on disk here and, if the lab has one, on a second node",
		Local:    "on this node's disk alone so far; it spreads when a peer is reached",
		Pending:  "waiting for claims that this node lacks; it has no count yet",
		Accepted: "held and verified, with all its ancestors",
		Refused:  "not kept",
	}[s]
}

// Meaning says in a phrase what claim b adds to claim a.
func (r Relation) Meaning() string {
	return map[Relation]string{
		Echo:        "b rests on no observation that a lacks",
		SameOrigin:  "b rests on new observations, but none by a new observer",
		Independent: "b shares no observation with a, and brings new observers",
		Overlapping: "b shares observations with a, and also brings new observers",
	}[r]
}

// Meaning says in a phrase why an origin is not counted.
func (r Reason) Meaning() string {
	return map[Reason]string{
		Retracted: "it retracted its claim",
		Voided:    "the authority voided its claim",
		Revoked:   "it was revoked",
		Copied:    "it reported the same run as another origin",
	}[r]
}
