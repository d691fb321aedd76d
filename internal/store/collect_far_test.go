package store

import (
	"maps"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// A store that has collected again and again must keep what a new one keeps of the same claims, in another order.
func TestAFarHorizonChangesNoStatusAndLeavesALiveFindingItsWitnesses(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12, 80}[seed%3])
		s, sweep := w.open(disktest.New()), sweepTo(0, uint32(seed%4))
		sweep.Policy.Witnesses = pick[uint32](w.rng, 1, 2, 8)
		sweep.Level = levelOf(seed)
		var gone []*made
		for range 6 {
			sweep.Far, sweep.Horizon = sweep.Horizon, w.now()
			for range 5 {
				ingest(t, s, w.episode(25)...)
			}
			ingest(t, s, w.bringBack(gone)...)
			late, marked, overtaken := w.episode(25), sweep, w.rng.IntN(2) == 0
			isOld := func(m *made) bool { return m.id.Clock() < sweep.Horizon }
			marked.Meanwhile = func() { ingest(t, s, late...) }
			ingest(t, s, slices.DeleteFunc(slices.Clone(late), func(m *made) bool { return overtaken && !isOld(m) })...)
			fresh := w.open(disktest.New())
			ingest(t, fresh, w.deliveries(w.claims)...)
			settle(t, fresh)
			collect(t, fresh, sweep)
			collect(t, s, marked)
			held, heldAfresh := w.heldBy(s), w.heldBy(fresh)
			w.equal("what only the new store keeps", len(only(heldAfresh, func(m *made) bool { return !held[m] })), 0)
			if !overtaken { // or a late claim may have made a reason needless
				w.equal("what the two keep", len(held), len(heldAfresh))
			}
			gone = append(gone, w.judgeFarCollection(s, sweep, held)...)
			if w.rng.IntN(3) == 0 {
				w.withdraw()
				s.SignersChanged()
			}
		}
		w.equal("some went", len(gone) > 0, true)
		w.verify(s)
	})
}

func (w *world) heldBy(s *Store) claimSet {
	held := claimSet{}
	for _, m := range w.claims {
		has, err := s.Has(m.id)
		must(w.t, err)
		if has {
			held[m] = true
		}
	}
	return held
}

// keepOnly has the world forget all its other claims.
func (w *world) keepOnly(held claimSet) {
	w.claims = slices.DeleteFunc(slices.Clone(w.claims), func(m *made) bool { return !held[m] })
	maps.DeleteFunc(w.byID, func(_ claim.ID, m *made) bool { return !held[m] })
}

// bringBack returns a few of the claims that have gone with their ancestors, as a restore, an old disk or a heal brings them.
func (w *world) bringBack(gone []*made) []*made {
	some := claimSet{}
	for range min(len(gone), 4) {
		some[pick(w.rng, gone...)] = true
	}
	back := slices.SortedFunc(maps.Keys(only(withAncestors(some), func(m *made) bool { return w.byID[m.id] == nil })), byClaimID)
	for _, m := range back {
		w.claims, w.byID[m.id] = append(w.claims, m), m
	}
	return back
}

// judgeFarCollection is judgeCollection under a far horizon. It returns the claims that have gone.
func (w *world) judgeFarCollection(s *Store, sweep Sweep, held claimSet) (gone []*made) {
	before, live := w.oracle(w.claims), map[claim.FindingID]bool{}
	whole := w.open(disktest.New())
	ingest(w.t, whole, w.claims...)
	for _, m := range w.claims {
		near := m.id.Clock() >= sweep.Far
		pinned := sweep.Policy.KeepCount > 0 && before.findings[findingOf(m)].Count >= int(sweep.Policy.KeepCount)
		switch {
		case held[m]:
			live[findingOf(m)] = live[findingOf(m)] || near
		case m.id.Clock() >= sweep.Horizon || m.Kind == claim.Retract || pinned && near:
			w.t.Fatalf("%v is lost, though the policy keeps it", m.id)
		default:
			gone = append(gone, m)
		}
	}
	w.equal("the held claims, with their ancestors", len(withAncestors(maps.Clone(held))), len(held))
	w.keepOnly(held)
	after, witnesses := w.oracle(w.claims), int(sweep.Policy.KeptWitnesses())
	for id, is := range after.findings {
		was := before.findings[id]
		rose := is.Count > was.Count || is.OpenCount > was.OpenCount
		fell := is.Count < min(was.Count, witnesses) || is.OpenCount < min(was.OpenCount, witnesses)
		if rose || fell && live[id] {
			w.t.Fatalf("a finding had %d, %d open, and has %d, %d open (live: %v)", was.Count, was.OpenCount, is.Count, is.OpenCount, live[id])
		}
		for _, m := range is.statements {
			w.equal("whether a kept claim stands", is.standing[m], was.standing[m])
		}
	}
	for _, m := range gone {
		if after.findings[findingOf(m)] != nil || !m.Key.IsZero() {
			w.wantTheSameKeysSpent(whole, s, m)
		}
	}
	w.check(s, w.claims)
	return gone
}

// wantTheSameKeysSpent wants two stores to agree on whether to say a claim again, under any of its names, would repeat what was withdrawn.
func (w *world) wantTheSameKeysSpent(before, after *Store, m *made) {
	for _, key := range []claim.Digest{m.Key, m.Report, claim.DigestOf(m.Run)} {
		_, was, err := before.reads().Withdrawn(m.by.Origin, findingOf(m), key)
		must(w.t, err)
		_, is, err := after.reads().Withdrawn(m.by.Origin, findingOf(m), key)
		w.equal("whether a key is spent", []any{is, err}, []any{was, nil})
	}
}

// withTotal is a lab that has had one.
type withTotal struct{ *world }

func (withTotal) HasHadTotal() bool { return true }

// The marking has prepared the finding before the list begins, and only the drop lowers its count.
func TestATotalsDropEndsAListByCount(t *testing.T) {
	w := newWorld(t, 1, 12)
	options := w.options(disktest.New())
	options.Signers = withTotal{w}
	s := open(t, options)
	for by := range 6 {
		w.observe(by, "old")
	}
	sweep := w.sweepPast()
	w.observe(0, "old")
	for by := range 4 {
		w.observe(by, "young")
	}
	ingest(t, s, w.claims...)
	query := FindingQuery{ByCount: true, Limit: 1}
	sweep.Meanwhile = func() {
		ingest(t, s, w.observe(0, "since"))
		_, next, err := s.Findings(t.Context(), query)
		must(t, err)
		query.After = next
	}
	collect(t, s, sweep)
	query.Limit = 10
	_, _, err := s.Findings(t.Context(), query)
	w.equal("the next page", err, ErrBadCursor)
}
