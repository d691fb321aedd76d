package store

import (
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/reconcile"
)

// The oracle answers every question by a plain walk, sharing no code with the store.

type claimSet map[*made]bool

func rootsOf(claims ...*made) claimSet {
	seen, roots := claimSet{}, claimSet{}
	for stack := slices.Clone(claims); len(stack) > 0; {
		m := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; seen[m] {
			continue
		}
		if seen[m], stack = true, append(stack, m.parents...); m.Kind == claim.Observe {
			roots[m] = true
		}
	}
	return roots
}

func originsOf(roots claimSet) map[string]bool {
	origins := map[string]bool{}
	for root := range roots {
		if root.by.RevokedAt == 0 {
			origins[root.by.Origin] = true
		}
	}
	return origins
}

// expected resolves a claim by going down its relays and back up.
func expected(m *made) Resolved {
	var relays []*made
	source := m
	for ; source.Kind == claim.Relay; source = source.parents[0] {
		relays = append(relays, source)
	}
	r := Resolved{
		ID: m.id, Block: m.block, Kind: m.Kind, Agent: m.by.Origin, Revoked: m.by.RevokedAt != 0, At: m.At,
		Parents: m.Parents, Drop: m.Drop, Source: source.id, Hops: len(relays), AssertedBy: source.by.Origin,
		ObservedAt: source.At, DerivedFrom: source.Parents, Subject: source.Subject, Verdict: source.Verdict,
		Body: source.Body, Confidence: source.Confidence, Count: len(originsOf(rootsOf(m))), Finding: source.Finding(),
	}
	for _, relay := range slices.Backward(relays) {
		if relay.Drop.Body {
			r.Body = ""
		}
		if relay.Drop.Confidence || relay.Confidence != nil {
			r.Confidence = relay.Confidence
		}
	}
	for i, e := range source.Evidence {
		if !slices.ContainsFunc(relays, func(r *made) bool { return r.Drop.AllEvidence || r.Drop.Evidence>>i&1 == 1 }) {
			r.Evidence = append(r.Evidence, e)
		}
	}
	return r
}

type expectedFinding struct {
	Finding
	members  []*made
	observed claimSet
}

func findingsOf(claims []*made) map[claim.FindingID]*expectedFinding {
	findings := map[claim.FindingID]*expectedFinding{}
	for _, m := range claims {
		source := m
		for source.Kind == claim.Relay {
			source = source.parents[0]
		}
		id := source.Finding()
		if findings[id] == nil {
			findings[id] = &expectedFinding{Finding{ID: id, Subject: source.Subject, Verdict: source.Verdict}, nil, claimSet{}}
		}
		f := findings[id]
		if f.Verdict == "" {
			f.Body = source.Body
		}
		f.members, f.Claims = append(f.members, m), f.Claims+1
		if m.Kind == claim.Relay {
			f.Relays++
		}
		if m.Kind == claim.Observe {
			f.observed[m] = true
		}
	}
	for _, f := range findings {
		f.Count, f.Cited = len(originsOf(f.observed)), len(originsOf(rootsOf(f.members...)))
	}
	return findings
}

func (w *world) equal(what string, got, want any) {
	w.t.Helper()
	if !reflect.DeepEqual(got, want) {
		w.t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

// check holds every answer of a store against the oracle, given what was delivered to it.
func (w *world) check(s *Store, delivered []*made) {
	w.t.Helper()
	settle(w.t, s)
	given, held := claimSet{}, claimSet{}
	for _, m := range delivered {
		given[m] = true
	}
	var accepted, pending []*made
	for _, m := range w.claims {
		got, err := s.Claim(m.id)
		var missing []claim.ID
		for _, id := range m.Parents {
			if !held[w.byID[id]] {
				missing = append(missing, id)
			}
		}
		switch {
		case !given[m]:
			w.equal("a claim never delivered", errors.Is(err, ErrNotFound), true)
		case missing != nil:
			must(w.t, err)
			w.equal("a pending claim", []any{got.Pending, got.Missing, got.Count}, []any{true, missing, 0})
			pending = append(pending, m)
		default:
			must(w.t, err)
			w.equal("an accepted claim", got, expected(m))
			held[m], accepted = true, append(accepted, m)
		}
	}
	stats := s.Stats()
	w.equal("claims and pending", []int{int(stats.Claims), int(stats.Pending)}, []int{len(accepted), len(pending)})
	w.checkList(s, ClaimQuery{Pending: true}, pending)
	w.checkDigest(s, accepted)
	if len(accepted) > 0 {
		w.checkRoots(s, accepted)
		w.checkFindings(s, accepted)
		w.checkLists(s, accepted)
	}
}

func (w *world) checkDigest(s *Store, accepted []*made) {
	plain := reconcile.NewMemory()
	for _, m := range accepted {
		plain.Insert(m.id)
	}
	want, _, err := plain.Tree().Digest(0)
	must(w.t, err)
	must(w.t, s.WithRanges(func(tree *reconcile.Tree) error {
		got, _, err := tree.Digest(0)
		w.equal("digest", got, want)
		return err
	}))
}

func (w *world) checkWitnesses(got []Witness, roots claimSet) {
	var origins []string
	for _, witness := range got {
		root := w.byID[witness.ID]
		w.equal("a witness is a counted root", roots[root] && root.by.Origin == witness.Origin && root.by.RevokedAt == 0, true)
		origins = append(origins, witness.Origin)
	}
	w.equal("witnesses", origins, slices.Sorted(maps.Keys(originsOf(roots))))
}

func (w *world) checkRoots(s *Store, accepted []*made) {
	for range 30 {
		a, b := pick(w.rng, accepted...), pick(w.rng, accepted...)
		rootsA, rootsB := rootsOf(a), rootsOf(b)
		roots, err := s.Roots(w.t.Context(), a.id)
		must(w.t, err)
		w.equal("roots", []int{roots.Count, roots.Roots}, []int{len(originsOf(rootsA)), len(rootsA)})
		w.checkWitnesses(roots.Witnesses, rootsA)

		both := len(rootsOf(a, b))
		want := lineage.Comparison{Shared: len(rootsA) + len(rootsB) - both, OnlyA: both - len(rootsB), OnlyB: both - len(rootsA)}
		for origin := range originsOf(rootsB) {
			if !originsOf(rootsA)[origin] {
				want.NewOrigins++
			}
		}
		got, err := s.Compare(w.t.Context(), a.id, b.id)
		must(w.t, err)
		w.equal("comparison", got, want)
	}
}

func (w *world) checkFindings(s *Store, accepted []*made) {
	findings := findingsOf(accepted)
	for id, want := range findings {
		got, witnesses, err := s.Finding(id)
		must(w.t, err)
		w.equal("finding", got, want.Finding)
		w.checkWitnesses(witnesses, want.observed)
	}
	for range 20 {
		rng := w.rng
		q := FindingQuery{
			Subject: pick(rng, "", "", "", "a", "ab", "none"), Prefix: pick(rng, "", "", "", "a", "s1", "é"),
			Verdict: pick(rng, "", "", "benign"), MinCount: pick(rng, 0, 0, 1, 2, 3, 5), MinCited: pick(rng, 0, 0, 1, 2, 6, 9),
			Limit: pick(rng, 1, 7, 1000),
		}
		got, want := map[claim.FindingID]Finding{}, map[claim.FindingID]Finding{}
		for id, f := range findings {
			if cmp.Or(q.Subject, f.Subject) == f.Subject && strings.HasPrefix(f.Subject, q.Prefix) &&
				cmp.Or(q.Verdict, f.Verdict) == f.Verdict && f.Count >= q.MinCount && f.Cited >= q.MinCited {
				want[id] = f.Finding
			}
		}
		for listed := 0; ; {
			page, next, err := s.Findings(w.t.Context(), q)
			must(w.t, err)
			for _, f := range page {
				got[f.ID], listed = f, listed+1
			}
			w.equal("no finding is listed twice", len(got), listed)
			if q.After = next; next == "" {
				break
			}
			w.equal("a page before the last is full", len(page), q.Limit)
		}
		w.equal("findings", got, want)
	}
}

func (w *world) checkLists(s *Store, accepted []*made) {
	for range 10 {
		var q ClaimQuery
		want, like := slices.Clone(accepted), pick(w.rng, accepted...)
		if w.rng.IntN(2) == 0 {
			q.Finding = new(expected(like).Finding)
			want = findingsOf(accepted)[*q.Finding].members
		}
		q.Agent, q.Since = pick(w.rng, "", like.by.Origin), pick(w.rng, 0, like.id.Clock())
		q.Until = pick(w.rng, 0, pick(w.rng, accepted...).id.Clock())
		w.checkList(s, q, slices.DeleteFunc(want, func(m *made) bool {
			return cmp.Or(q.Agent, m.by.Origin) != m.by.Origin || m.id.Clock() < q.Since || q.Until != 0 && m.id.Clock() >= q.Until
		}))
	}
}

func (w *world) checkList(s *Store, q ClaimQuery, claims []*made) {
	var got, want []claim.ID
	for _, m := range claims {
		want = append(want, m.id)
	}
	for q.Limit = pick(w.rng, 3, 1000); ; {
		page, next, err := s.Claims(w.t.Context(), q)
		must(w.t, err)
		for _, r := range page {
			got = append(got, r.ID)
		}
		if q.After = next; next == "" {
			break
		}
	}
	slices.SortFunc(got, claim.ID.Compare)
	slices.SortFunc(want, claim.ID.Compare)
	w.equal("listed claims", got, want)
}

// verify closes a store, and requires that Verify finds it sound.
func (w *world) verify(s *Store) {
	w.t.Helper()
	must(w.t, s.Close())
	report, err := Verify(w.t.Context(), s.options, nil)
	must(w.t, err)
	w.equal("problems", report.Problems, []string(nil))
}
