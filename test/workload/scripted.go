package workload

import (
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Publish sends and records a claim of the caller's making, which the random load never cites.
// It returns the claim's id, or "" if it was not acknowledged.
func (r *Run) Publish(node, agent int, request httpapi.Request) string {
	r.locked(func(g *generator) {
		g.lastAt = max(g.lastAt+1, history.Now())
		request.At = g.lastAt.String()
	})
	var shown httpapi.Claim
	e := r.call(turn{node: node, agent: agent}, history.Event{Op: history.Publish, Request: &request}, "/v1/claims", &shown)
	if e.Code/100 == 2 {
		e.Claims = []httpapi.Claim{shown}
	}
	r.recorder.Record(e)
	return shown.ID
}

// ReadSubject records what a node says of a subject.
func (r *Run) ReadSubject(node int, subject string) { r.readSubject(turn{node: node}, subject) }

// Subject returns a subject that is this run's own.
func (r *Run) Subject(name string) string { return r.generator.prefix + name }

// InventedID returns the id of a claim that nobody has.
func (r *Run) InventedID() (id string) {
	r.locked(func(g *generator) { id = g.inventedID() })
	return id
}
