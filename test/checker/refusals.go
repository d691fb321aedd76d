package checker

import (
	"fmt"
	"net/http"

	"tallowreach.example/echomem/test/history"
)

// Refusal is a call before the audit that got 429, 503 or 507, or no answer. It breaks no
// promise, and tests of availability say where and when they allow one.
type Refusal struct {
	Op         history.Op
	Node       string
	Start, End history.Time
	Code       int // 0 if no answer came
	Note       string
	Away       bool // the node was noted as away then
}

func (r Refusal) String() string {
	node := r.Node
	if r.Away {
		node += " (away)"
	}
	return fmt.Sprintf("%s on %s at %v, after %v: %d %.300s", r.Op, node, r.Start, r.End.Sub(r.Start), r.Code, r.Note)
}

// IsRead reports whether the call was anything but a publish.
func (r Refusal) IsRead() bool { return r.Op != history.Publish }

func refusalOf(e *history.Event) (Refusal, bool) {
	refused := e.Code == 0 || e.Code == http.StatusTooManyRequests || e.Code == http.StatusServiceUnavailable || e.Code == http.StatusInsufficientStorage
	return Refusal{Op: e.Op, Node: e.Node, Start: e.Start, End: e.End, Code: e.Code, Note: e.Note}, refused && e.Op.IsCall() && !e.Final
}
