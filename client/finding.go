package client

import "time"

// Finding is one statement: a subject and a verdict, or a subject and a body
// where there is no verdict.
type Finding struct {
	ID      string `json:"id"`
	Subject string `json:"subject"`
	Verdict string `json:"verdict"`
	Body    string `json:"body"`
	Count   int    `json:"count" doc:"The distinct origins that observed this very statement. Escalate on this."`
	Cited   int    `json:"cited" doc:"The distinct origins at or beneath any of its claims."`
	Claims  int    `json:"claims" doc:"The naive number of messages."`
	Relays  int    `json:"relays" doc:"How many of the messages are relays."`
}

// View says how much of the lab an answer reflects.
type View struct {
	Connected int        `json:"connected" doc:"The nodes in this node's tree."`
	Roster    int        `json:"roster" doc:"The nodes in the lab."`
	SyncedAt  *time.Time `json:"synced_at" doc:"When this node was last level with the connected nodes; null if never."`
}

// Partial reports whether the node sees only part of the lab, so that counts may be low.
func (v View) Partial() bool { return v.Connected < v.Roster }

// FindingPage is one page of findings. Next is empty on the last.
type FindingPage struct {
	Findings []Finding `json:"findings"`
	Next     string    `json:"next,omitempty"`
	View
}

// FindingDetail is a finding with one witness for each origin in its count.
type FindingDetail struct {
	Finding
	Witnesses []Witness `json:"witnesses"`
	View
}

// WatchEvent is a finding that stands at or has reached a threshold, or has fallen below it.
type WatchEvent struct {
	Finding
	Fell bool `json:"fell,omitzero" doc:"A revocation took the finding below the threshold."`
}

// Explanation says why a finding or a claim has the count that it has.
type Explanation struct {
	Finding Finding `json:"finding"`
	// Claim is set when a claim was explained. Count and Witnesses are then the claim's.
	Claim          *Claim           `json:"claim,omitempty"`
	Count          int              `json:"count"`
	Witnesses      []Testimony      `json:"witnesses"`
	SharedEvidence []SharedEvidence `json:"shared_evidence" doc:"Evidence that more than one witness gave."`
	Echoes         int              `json:"echoes" doc:"The finding's messages that added no origin to its count."`
	Rivals         []Finding        `json:"rivals" doc:"Other findings on the same subject, highest count first."`
	More           bool             `json:"more,omitzero" doc:"Witnesses or rivals were left out, for size. The numbers are still exact."`
	View
}

// Testimony is a witness with what it observed.
type Testimony struct {
	Witness
	At         time.Time  `json:"at"`
	Subject    string     `json:"subject"`
	Verdict    string     `json:"verdict"`
	Body       string     `json:"body"`
	Evidence   []Evidence `json:"evidence"`
	Confidence *float64   `json:"confidence,omitempty"`
}

// SharedEvidence is one URI or one hash, and the origins that all gave it.
type SharedEvidence struct {
	Evidence
	Origins []string `json:"origins"`
}
