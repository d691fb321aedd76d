package workload

import (
	"context"
	"net/http"
	"net/url"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// read is one round of reads about one claim, as an agent that heard of it would make.
func (r *Run) read(_ context.Context, t turn) {
	var c, other known
	r.locked(func(g *generator) {
		if len(g.old) > 0 {
			c, other = g.any(), g.any()
		}
	})
	if c.id == "" {
		return
	}
	if !t.final && t.rng.IntN(4) == 0 { // its own node owes more than the others do
		t.node, t.agent = c.node, 0
	}
	if t.rng.IntN(3) == 0 {
		r.readSubject(t, c.subject)
		if !t.final && t.rng.IntN(3) == 0 { // a second opinion
			t.node, t.agent = t.rng.IntN(len(r.Nodes)), 0
			r.readSubject(t, c.subject)
		}
		return
	}
	shown, accepted := r.readClaim(t, c.id, "")
	if !accepted {
		return
	}
	r.locked(func(g *generator) { g.shown(t.node, c) })
	switch t.rng.IntN(6) {
	case 0:
		e := history.Event{Op: history.Roots, ID: c.id, Roots: new(httpapi.Roots)}
		r.recorder.Record(r.call(t, e, "/v1/claims/"+c.id+"/roots", e.Roots))
	case 1:
		if _, accepted := r.readClaim(t, other.id, ""); accepted {
			e := history.Event{Op: history.Compare, ID: c.id, Other: other.id, Comparison: new(httpapi.Comparison)}
			r.recorder.Record(r.call(t, e, "/v1/compare?a="+c.id+"&b="+other.id, e.Comparison))
		}
	case 2:
		e := history.Event{Op: history.Finding, ID: shown.Finding, Other: c.id, Findings: make([]httpapi.Finding, 1)}
		r.recorder.Record(r.call(t, e, "/v1/findings/"+shown.Finding, &e.Findings[0]))
	default:
		if len(shown.Parents) > 0 {
			r.readClaim(t, shown.Parents[t.rng.IntN(len(shown.Parents))], c.id)
		}
	}
}

func (r *Run) readClaim(t turn, id, child string) (shown httpapi.Claim, accepted bool) {
	e := r.call(t, history.Event{Op: history.Read, ID: id, Other: child}, "/v1/claims/"+id, &shown)
	if e.Code/100 == 2 {
		e.Claims = []httpapi.Claim{shown}
	}
	r.recorder.Record(e)
	return shown, e.Code == http.StatusOK
}

// readSubject records all the pages of a subject as one call, which covers what the first page said.
func (r *Run) readSubject(t turn, subject string) {
	const mostPages = 100
	path := "/v1/findings?subject=" + url.QueryEscape(subject)
	var page httpapi.Page
	e := r.call(t, history.Event{Op: history.Subject, Subject: subject}, path, &page)
	e.Findings = page.Findings
	for i := 0; i < mostPages && e.Code == http.StatusOK && page.Next != ""; i++ {
		after := "&after=" + url.QueryEscape(page.Next)
		page = httpapi.Page{}
		more := r.call(t, history.Event{Op: history.Subject, Subject: subject}, path+after, &page)
		e.End, e.Findings = more.End, append(e.Findings, page.Findings...)
		if more.Code != http.StatusOK {
			e = more
		}
	}
	r.recorder.Record(e)
}
