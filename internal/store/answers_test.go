package store

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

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
		if held[m] = given[m] && !slices.ContainsFunc(m.parents, func(p *made) bool { return !held[p] }); held[m] {
			accepted = append(accepted, m)
		}
	}
	o := w.oracle(accepted)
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
			got.AcceptedAt = 0 // which is the node's own
			w.equal("an accepted claim", got, o.resolve(m))
		}
	}
	stats := s.Stats()
	w.equal("claims and pending", []int{int(stats.Claims), int(stats.Pending)}, []int{len(accepted), len(pending)})
	w.checkList(s, ClaimQuery{Pending: true}, pending)
	w.checkDigest(s, accepted)
	w.checkLeastCounts(s, o, accepted)
	if len(accepted) > 0 {
		w.checkRoots(s, o)
		w.checkFindings(s, o)
		w.checkQueries(s, o)
		w.checkLists(s, o)
		w.checkCitations(s, accepted, pending)
		w.checkNext(s, o)
		w.checkAgents(s, accepted)
	}
}

// acceptedBy returns the claims that a store has accepted.
func (w *world) acceptedBy(s *Store) []*made {
	return slices.DeleteFunc(slices.Clone(w.claims), func(m *made) bool {
		r, err := s.Claim(m.id)
		return err != nil || r.Pending
	})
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

func (w *world) checkRoots(s *Store, o *oracle) {
	for range 30 {
		a, b := pick(w.rng, o.claims...), pick(w.rng, o.claims...)
		rootsA, rootsB := rootsOf(a), rootsOf(b)
		roots, err := s.Roots(w.t.Context(), a.id)
		must(w.t, err)
		w.equal("roots", []int{roots.Count, roots.Roots}, []int{len(originsOf(rootsA)), len(rootsA)})
		w.checkWitnesses(roots.Witnesses, rootsA)
		unwithdrawn := only(rootsA, func(m *made) bool { return !o.withdrawn(m) })
		w.equal("standing", roots.Standing, len(originsOf(unwithdrawn)))
		e, err := s.ExplainClaim(w.t.Context(), a.id, 1000)
		must(w.t, err)
		all := slices.Collect(maps.Keys(rootsA))
		w.equal("a claim's explanation", []any{e.Witnesses, e.Standing, e.OwnEvidence},
			[]any{roots.Witnesses, roots.Standing, o.ownEvidence(all, only(rootsA, func(m *made) bool { return m.by.RevokedAt == 0 }))})
		w.checkUncounted(o, e.Uncounted, all, unwithdrawn)

		both := len(rootsOf(a, b))
		want := lineage.Comparison{Shared: len(rootsA) + len(rootsB) - both, OnlyA: both - len(rootsB), OnlyB: both - len(rootsA)}
		for origin := range originsOf(rootsB) {
			if !originsOf(rootsA)[origin] {
				want.NewOrigins++
			}
		}
		for root := range rootsB {
			for other := range rootsA {
				sameAct := hasRun(root) && !other.Copy && (root.Run == other.Run || runOf(root) == other.Report ||
					keyedByReport(root) && (root.Report == runOf(other) || root.Report == other.Report))
				copiedInA := hasRun(root) && other.Copy && other.Run != "" && (root.Run == other.Run || root.Report == claim.DigestOf(other.Run))
				if !rootsA[root] && (root.Copy || sameAct || copiedInA) {
					want.Copied++
					break
				}
			}
		}
		got, err := s.Compare(w.t.Context(), a.id, b.id)
		must(w.t, err)
		w.equal("comparison", got, want)
	}
}

func (w *world) checkFindings(s *Store, o *oracle) {
	for id, want := range o.findings {
		got, witnesses, err := s.Finding(id)
		must(w.t, err)
		w.equal("finding", got, want.Finding)
		w.checkWitnesses(witnesses, want.standing)
	}
	for range 10 {
		like := pick(w.rng, o.claims...)
		f := o.findings[findingOf(like)]
		w.checkExplanation(s, o, f)
		w.checkEvidence(s, o, f)
		var stated, retracted []uint64
		from := like.id.Clock() * uint64(w.rng.IntN(2))
		side := pool.Side{Origin: like.by.Origin, Finding: f.ID, OwnTimes: w.rng.IntN(2) == 0, From: from}
		for _, m := range f.members {
			time := m.id.Clock()
			if m.ByOwnTime || states(m) && side.OwnTimes {
				time = ownTime(m)
			}
			if own := m.by.Origin == like.by.Origin && time >= from; own && states(m) {
				stated = append(stated, time)
			} else if own && m.Kind == claim.Retract && states(m.parents[0]) {
				retracted = append(retracted, time)
			}
		}
		gotStated, errStated := s.AcceptedTimes(side)
		side.Retractions = true
		gotRetracted, errRetracted := s.AcceptedTimes(side)
		for _, clocks := range [][]uint64{stated, retracted, gotStated, gotRetracted} {
			slices.Sort(clocks)
		}
		at, err := s.AnyRetraction([]claim.ID{{}, like.id})
		must(w.t, errors.Join(errStated, errRetracted, err))
		w.equal("what a publisher is told", []any{gotStated, gotRetracted, at == 1}, []any{stated, retracted, like.Kind == claim.Retract || like.Kind == claim.Resolve})
	}
}

func (w *world) checkExplanation(s *Store, o *oracle, f *expectedFinding) {
	e, err := s.ExplainFinding(w.t.Context(), f.ID, 1000)
	must(w.t, err)
	w.equal("an explanation", []any{e.Finding, e.Standing, e.OwnEvidence}, []any{f.Finding, f.Count, o.ownEvidence(f.statements, f.standing)})
	w.checkWitnesses(e.Witnesses, f.standing)
	w.checkUncounted(o, e.Uncounted, f.statements, f.standing)
	w.checkBug(s, o, f, &e)

	sharers, warned, sharing := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, shared := range e.Shared {
		w.equal("evidence is shared by several", len(shared.Origins) > 1, true)
		w.equal("what is withheld has no text", shared.URI == "" && shared.SHA256 == nil, shared.Withheld)
		for _, origin := range shared.Origins {
			warned[origin] = true
			if !shared.Withheld {
				sharers[fmt.Sprintf("%s %s %x", origin, shared.URI, shared.SHA256)] = true
			}
		}
	}
	w.equal("who shares what", sharers, o.sharers(f, false))
	for sharer := range o.sharers(f, true) {
		sharing[strings.Fields(sharer)[0]] = true
	}
	w.equal("who shares anything", warned, sharing)

	var changed []Changed
	rivals, similar := o.kin(f)
	for _, witness := range e.Witnesses {
		if m := o.lastWord(witness.Origin, f, rivals); findingOf(m) != f.ID {
			changed = append(changed, Changed{Witness: Witness{Origin: witness.Origin, ID: m.id}, At: m.At, Finding: m.Finding(), Verdict: m.Verdict})
		}
	}
	w.equal("changed", e.Changed, changed)
	w.equal("rivals", byID(e.Rivals), rivals)
	w.equal("similar", byID(e.Similar), similar)
}

func byID(findings []Finding) map[claim.FindingID]Finding {
	m := map[claim.FindingID]Finding{}
	for _, f := range findings {
		m[f.ID] = f
	}
	return m
}

func (w *world) checkUncounted(o *oracle, got []Uncounted, claims []*made, standing claimSet) {
	latest := map[string]*made{}
	for _, m := range slices.SortedFunc(slices.Values(claims), byClaimID) {
		latest[m.by.Origin] = m
	}
	var want []Uncounted
	for _, origin := range slices.Sorted(maps.Keys(latest)) {
		if !originsOf(standing)[origin] {
			want = append(want, o.whyNot(latest[origin]))
		}
	}
	w.equal("uncounted", got, want)
}

func (w *world) checkEvidence(s *Store, o *oracle, f *expectedFinding) {
	likes := []string{"", "nobody gave this"}
	for _, e := range f.statements[len(f.statements)/2].Evidence {
		likes = append(likes, strings.ToUpper(e.URI), hex.EncodeToString(e.SHA256))
	}
	for _, like := range likes {
		got, want := map[string]int{}, map[string]int{}
		isExactly := func(e claim.Evidence) bool {
			return like != "" && (e.URI == like || hex.EncodeToString(e.SHA256) == like)
		}
		for _, m := range f.statements {
			if o.withheld[m] && slices.ContainsFunc(m.Evidence, isExactly) {
				want[fmt.Sprint(GivenEvidence{Claim: m.id, Origin: m.by.Origin, Withheld: true, Copy: o.resolve(m).Copy})]++
			}
			for _, e := range o.resolve(m).Evidence {
				if like == "" || strings.EqualFold(e.URI, like) || hex.EncodeToString(e.SHA256) == like { // the URIs are short
					want[fmt.Sprint(GivenEvidence{Evidence: e, Claim: m.id, Origin: m.by.Origin, Copy: o.resolve(m).Copy})]++
				}
			}
		}
		for after, more := "", true; more; more = after != "" {
			page, next, err := s.Evidence(w.t.Context(), f.ID, EvidenceQuery{Like: like, Limit: 5, After: after})
			must(w.t, err)
			for _, e := range page {
				got[fmt.Sprint(e)]++
			}
			after = next
		}
		w.equal("evidence like "+like, got, want)
	}
}

func (w *world) checkQueries(s *Store, o *oracle) {
	for range 30 {
		rng, like := w.rng, pick(w.rng, o.claims...)
		q := FindingQuery{Limit: pick(rng, 1, 7, 1000), ByCount: rng.IntN(3) == 0, Open: rng.IntN(3) == 0}
		if w.links {
			q.Joined, q.Links = rng.IntN(4) > 0, rng.IntN(3) == 0
		}
		for range rng.IntN(4) {
			pick(rng,
				func() { q.Subject = pick(rng, "a", "ab", "none", "cve-1 x") },
				func() { q.Prefix = pick(rng, "a", "s1", "é", "c", "cve-", "CVE-1 ", "cve\u20111", "CV", "CVE-") },
				func() { q.Verdict = pick(rng, "benign", "Exploitable") },
				func() {
					q.Search = pick(rng, "B", "1 S", "É", "x cve\u20111", "absent", "Benign", "exploitable 1", findingOf(like).String()[:9], like.id.String()[17:27])
				},
				func() { q.MinCount = pick(rng, 1, 2, 3, 5) },
				func() { q.MinCited = pick(rng, 1, 2, 6, 9) },
				func() { q.MinMethods = pick(rng, 1, 2, 3) },
				func() { q.MinNodes = pick(rng, 1, 2, 4) },
				func() { q.Since = like.At },
			)()
		}
		var got []Finding
		for more := true; more; more = q.After != "" {
			began := time.Now()
			page, next, err := s.Findings(w.t.Context(), q)
			must(w.t, err)
			w.equal("a page before the last is full, or took its 2 s", len(page) == q.Limit || next == "" || time.Since(began) > 2*time.Second, true)
			got, q.After = append(got, page...), next
		}
		w.checkListed(o, q, got)
	}
}

func (w *world) checkListed(o *oracle, q FindingQuery, got []Finding) {
	want := map[claim.FindingID]Finding{}
	for id, f := range o.findings {
		if o.listed(f, q) {
			want[id] = f.Finding
		}
	}
	w.equal(fmt.Sprintf("findings for %+v", q), byID(got), want)
	w.equal("no finding is listed twice", len(got), len(want))
	w.checkOrder(o, q, got)
}

// checkOrder allows a prefix with another filter either of its orders.
func (w *world) checkOrder(o *oracle, q FindingQuery, got []Finding) {
	born := func(f Finding) uint64 { return slices.MinFunc(o.findings[f.ID].statements, byClaimID).id.Clock() }
	newest := func(a, b Finding) int { return cmp.Or(cmp.Compare(born(b), born(a)), bytes.Compare(b.ID[:], a.ID[:])) }
	byCount := func(a, b Finding) int { return cmp.Or(countIn(b, q)-countIn(a, q), newest(a, b)) }
	bySubject := func(a, b Finding) int {
		return cmp.Or(strings.Compare(tally.Filed(a.Subject), tally.Filed(b.Subject)), newest(a, b))
	}
	switch {
	case q.ByCount:
		w.equal(fmt.Sprintf("%+v comes by count, and then newest first", q), slices.IsSortedFunc(got, byCount), true)
	case q.Prefix == "":
		w.equal(fmt.Sprintf("%+v comes newest first", q), slices.IsSortedFunc(got, newest), true)
	default:
		alone := q == FindingQuery{Prefix: q.Prefix, Limit: q.Limit}
		w.equal(fmt.Sprintf("%+v comes by subject", q), slices.IsSortedFunc(got, bySubject) || !alone && slices.IsSortedFunc(got, newest), true)
	}
}

func countIn(f Finding, q FindingQuery) int {
	if q.Joined {
		f = *f.Joined()
	}
	if q.Open {
		return f.OpenCount
	}
	return f.Count
}

func (w *world) checkAgents(s *Store, accepted []*made) {
	got, want := map[string][2]uint64{}, map[string][2]uint64{}
	for _, m := range accepted {
		want[m.by.Origin] = [2]uint64{want[m.by.Origin][0] + 1, want[m.by.Origin][1] + uint64(m.block.Size())}
	}
	agents, err := s.Agents()
	must(w.t, err)
	for _, a := range agents {
		got[a.Origin] = [2]uint64{a.Claims, a.Bytes}
	}
	if w.elapsed == 0 { // the totals keep what has been dropped
		w.equal("agents", got, want)
	}
}

func (w *world) checkLists(s *Store, o *oracle) {
	accepted := o.claims
	for range 10 {
		var q ClaimQuery
		want, like := slices.Clone(accepted), pick(w.rng, accepted...)
		if w.rng.IntN(2) == 0 {
			q.Finding = new(findingOf(like))
			want = slices.Clone(o.findings[*q.Finding].members)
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
		q.After = next
		if next == "" {
			break
		}
	}
	for _, m := range claims {
		later := got[slices.Index(got, m.id)+1:]
		if !q.Pending && slices.ContainsFunc(m.Parents, func(parent claim.ID) bool { return slices.Contains(later, parent) }) {
			w.t.Fatalf("%+v does not list %v after its parents", q, m.id)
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
