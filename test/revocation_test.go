//go:build linux

package test

import (
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestRevocationLowersCountsOnEveryNode(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	honest, liar, third := agentOf(t, l, 0, 1), agentOf(t, l, 1, 1), agentOf(t, l, 2, 1)
	seen, lie := honest.publish(observation("falls")), liar.publish(observation("falls"))
	for _, a := range []agent{honest, liar, third} {
		a.publish(observation("stays"))
	}
	l.AwaitAgreed(l.All()...)
	merge := liar.publish(derivation("summary", seen.ID, lie.ID))
	l.AwaitAgreed(l.All()...)
	var watches []*httpapi.Stream
	for node := range l.Nodes {
		watch := agentOf(t, l, node, 0).stream(http.StatusOK, "/v1/watch?min_count=2", "")
		next[httpapi.Finding](t, watch)
		next[httpapi.Finding](t, watch)
		watches = append(watches, watch)
	}
	digest := l.Status(0).Digest

	l.Stop(3)
	l.Revoke(liar.name, 0)
	same(t, "count as revoke returns", honest.count(merge.ID), 1)
	same(t, "the digest is unchanged", l.Status(0).Digest == digest, false)
	l.Start(3)
	l.AwaitReady(3)
	watches[3] = agentOf(t, l, 3, 0).stream(http.StatusOK, "/v1/watch?min_count=2", watches[3].LastID)
	for node, watch := range watches {
		f := next[httpapi.Finding](t, watch)
		same(t, "the fall on "+l.Nodes[node].Name, []any{f.ID, f.Count}, []any{seen.Finding, 1})
	}

	wantRevoked := func() {
		t.Helper()
		l.AwaitAgreed(l.All()...)
		wantProblem(t, liar.try(http.MethodPost, "/v1/claims", observation("more"), nil), http.StatusForbidden)
		wantProblem(t, liar.try(http.MethodGet, "/v1/claims/"+lie.ID, nil, nil), http.StatusForbidden)
		for node := range l.Nodes {
			a := agentOf(t, l, node, 0)
			f, roots := a.finding(seen.Finding), get[httpapi.Roots](a, "/v1/claims/"+merge.ID+"/roots")
			same(t, "counts of the lie and the merge", []int{a.count(lie.ID), a.count(merge.ID)}, []int{0, 1})
			same(t, "the finding's count, cited and claims", []int{f.Count, f.Cited, f.Claims}, []int{1, 1, 2})
			same(t, "the cited of a finding that only the liar made", a.finding(merge.Finding).Cited, 0)
			same(t, "the merge's count and roots", []int{roots.Count, roots.Roots}, []int{1, 2})
			same(t, "witnesses", origins(append(f.Witnesses, roots.Witnesses...)), []string{honest.name, honest.name})
			same(t, "comparison", get[httpapi.Comparison](a, "/v1/compare?a="+seen.ID+"&b="+lie.ID), httpapi.Comparison{OnlyA: 1, OnlyB: 1, Relation: "same_origin"})
			same(t, "findings at 2", len(a.list("/v1/findings", "min_count", "2").Findings), 1)
			same(t, "findings at 3", len(a.list("/v1/findings", "min_count", "3").Findings), 0)
		}
	}
	wantRevoked()

	third.publish(observation("falls"))
	f := next[httpapi.Finding](t, watches[2])
	same(t, "it reaches the threshold anew", []any{f.ID, f.Count}, []any{seen.Finding, 2})
	l.AwaitAgreed(l.All()...)
	l.Kill(l.All()...)
	l.Wipe(1)
	l.Start(l.All()...)
	l.AwaitAgreed(l.All()...)
	wantProblem(t, liar.try(http.MethodGet, "/v1/status", nil, nil), http.StatusForbidden)
	same(t, "count on a refilled node", agentOf(t, l, 1, 0).count(merge.ID), 1)
}

// The revoked agent goes on publishing on its side of the split, and so does one whose work is voided.
func TestRevocationDuringASplit(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4, Agents: 2})
		run := record(t, l)
		time.Sleep(2 * time.Second)
		l.Split(0, 1)
		l.Revoke(l.Nodes[3].Agents[1].Name, 0)
		l.Void(l.Nodes[2].Agents[1].Name, history.Now().Add(-time.Second), history.Now().Add(2*time.Second), 0)
		time.Sleep(4 * time.Second)
		l.Kill(0)
		l.Start(0)
		l.Heal()
		l.AwaitAgreedBefore(run.StopBackdating(), l.All()...)
		time.Sleep(2 * time.Second)
		run.check("publish 403")
	})
}
