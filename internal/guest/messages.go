package guest

import (
	"fmt"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/publish"
)

// A Request is what a guest asks of a peer. It has at most one of Call, Writes and Shown. One with no Process is a greeting.
type Request struct {
	// Level is the guest's.
	Level int `json:"level"`
	// Process is that of the peer's greeting. Any other declines, since it may lack what that one was given.
	Process uint64 `json:"process,omitzero"`
	// Clock is the guest's, as it sends this.
	Clock time.Time `json:"clock"`
	// GuestFor is how long it has been a guest, in microseconds.
	GuestFor int64 `json:"guest_for"`
	// Holders is set in the greeting of a guest that is only rebuilding its index, so no answer may lack a claim that it has acknowledged.
	// It has the permanent nodes as of its stop, any of which may hold the only other copy of one.
	Holders []claim.EnrolmentID `json:"holders,omitempty"`
	// Records are to be added first.
	Records [][]byte `json:"records,omitempty"`
	Call    *Call    `json:"call,omitempty"`
	// Writes are claims that the peer is to hold.
	Writes []Write `json:"writes,omitempty"`
	// Shown are counts that the peer is to confirm.
	Shown []Count `json:"shown,omitempty"`
}

// A Call is an agent's HTTP request, without its token.
type Call struct {
	Agent  claim.EnrolmentID `json:"agent"`
	Method string            `json:"method"`
	URI    []byte            `json:"uri"` // which need not be UTF-8
	Body   []byte            `json:"body,omitempty"`
	// Corrections are those that the guest has made to its agents' times.
	Corrections []publish.Correction `json:"corrections,omitempty"`
	// Shown has the other peers that have answered lately. This one must be in sync as of then.
	Shown []Showing `json:"shown,omitempty"`
	// DefaultAt is the latest default time of its claims, in microseconds. The guest alone reads it.
	DefaultAt uint64 `json:"-"`
	// PassedUntil is the latest DefaultAt that the guest has signed for any other process. This one may lack those claims.
	PassedUntil uint64 `json:"passed_until,omitzero"`
}

// A Write is a claim that the guest has lately signed.
type Write struct {
	Payload   []byte        `json:"payload"`
	Signature sig.Signature `json:"signature"`
	// MayWait is set if it need not be accepted, and so may lie in the pool.
	MayWait bool `json:"may_wait,omitzero"`
}

// A Reply answers a Request, unless it has Unsigned. The guest then sends their signatures, and gets another.
// A long Answer takes several.
type Reply struct {
	// Level is the peer's. The guest's records may be from before that went back to an earlier release.
	Level int `json:"level,omitzero"`
	// Declined says why the peer cannot serve this guest now.
	Declined string `json:"declined,omitempty"`
	// Busy says that it declines only this connection, and has not read the request.
	Busy bool `json:"busy,omitzero"`
	// Process and Summary, which is that of the peer's records, answer a greeting.
	Process uint64 `json:"process,omitzero"`
	Summary []byte `json:"summary,omitempty"`
	// WrongClock says that the lab outvotes the guest's clock. A publish is then declined.
	WrongClock bool `json:"wrong_clock,omitzero"`
	// Denied has the id of a Count that is too high.
	Denied   string             `json:"denied,omitempty"`
	Unsigned []publish.Unsigned `json:"unsigned,omitempty"`
	Answer   Answer             `json:"answer,omitzero"`
}

func (r *Reply) refusal() error {
	if r.Declined == "" {
		return nil
	}
	return fmt.Errorf("it declines: %.200s", r.Declined)
}

// An Answer is the HTTP reply to a Call. Connected, SyncedAt and RetryAfter are its headers.
type Answer struct {
	Status     int    `json:"status"`
	Connected  string `json:"connected"`
	SyncedAt   string `json:"synced_at"`
	RetryAfter string `json:"retry_after,omitempty"`
	Body       []byte `json:"body"`
	// More is set if the body goes on in the next Reply.
	More bool `json:"more,omitzero"`
	// Via names the stand-in. The guest fills it in.
	Via string `json:"-"`
	// began is when it began to arrive.
	began time.Time
}
