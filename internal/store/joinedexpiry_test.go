package store

import (
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// drain takes all the events that a watch has.
func (r *joinedReader) drain(watch *Watch) { r.takeAll(r.eventsOf(watch)) }

func (r *joinedReader) eventsOf(watch *Watch) (all []*WatchEvent) {
	for idle := false; !idle; idle = watch.Idle() {
		events, err := watch.Step()
		must(r.t, err)
		all = append(all, events...)
	}
	return all
}

func (r *joinedReader) takeAll(events []*WatchEvent) {
	o := r.oracle(r.claims)
	for _, e := range events {
		r.take(o, e)
	}
	r.equal("what the reader was told", r.told, r.due(o))
}

func TestLinksAndAJoinedWatchOutlastCollections(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12}[seed%2]).withLinks()
		s, sweep := w.open(disktest.New()), sweepTo(0, uint32(seed%4))
		sweep.Policy.Witnesses, sweep.Level = 2, levelOf(seed)
		r := w.joinedReader(WatchQuery{Threshold: Threshold{MinCount: 2, Joined: true}, Changes: true, Regroups: true})
		watch, err := s.Watch(r.query, "")
		must(t, err)
		defer watch.Close()
		for range 6 {
			sweep.Far, sweep.Horizon = sweep.Horizon*min(seed%3, 1), w.now()
			for range 1 + w.rng.IntN(6) {
				ingest(t, s, w.episode(20)...)
			}
			r.drain(watch)
			marked := sweep
			marked.Meanwhile = func() { ingest(t, s, w.observe(0, pick(w.rng, "a", "s1", "s3"))) }
			must(t, DropOnly(t.Context(), s, marked))
			events := r.eventsOf(watch) // at once: a drop waits only seconds for its watches, and an oracle can take longer
			before := w.oracle(w.claims)
			w.keepOnly(w.heldBy(s))
			r.takeAll(events)
			after, stays := w.oracle(w.claims), map[string]bool{}
			for _, f := range after.findings {
				stays[f.Subject] = stays[f.Subject] || f.SameAs == ""
			}
			for id, was := range before.findings {
				if was.Holds && (stays[was.Subject] || stays[was.SameAs]) {
					w.equal("a link holds while a subject stays", after.findings[id] != nil && after.findings[id].Holds, true)
				}
			}
			w.judgeJoinedCollection(before, after, sweep)
			must(t, s.Reclaim(t.Context()))
			w.check(s, w.claims)
		}
		w.verify(s)
	})
}

// judgeJoinedCollection holds joined findings to what a drop promises of a lone one.
func (w *world) judgeJoinedCollection(before, after *oracle, sweep Sweep) {
	isNear := func(m *made) bool { return m.id.Clock() >= sweep.Far }
	for id, f := range before.findings {
		left, was := after.findings[id], f.Joined()
		if left == nil {
			pinned := sweep.Policy.KeepCount > 0 && was.Count >= int(sweep.Policy.KeepCount)
			w.equal("a finding that its joined count keeps is lost", pinned && slices.ContainsFunc(f.members, isNear), false)
			continue
		}
		is, kept := left.Joined(), was.Count
		if sweep.Far > 0 {
			kept = int(sweep.Policy.KeptWitnesses())
		}
		rose := is.Count > was.Count || is.OpenCount > was.OpenCount
		fell := is.Count < min(was.Count, kept) || is.OpenCount < min(was.OpenCount, kept)
		if rose || fell && slices.ContainsFunc(left.members, isNear) {
			w.t.Fatalf("a group had %d, %d open, and has %d, %d open", was.Count, was.OpenCount, is.Count, is.OpenCount)
		}
	}
}

// Claims that come after the marking, and another order, must make no difference to what stays.
func TestStoresKeepTheSameOfJoinedFindings(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12}[seed%2]).withLinks()
		s, sweep := w.open(disktest.New()), sweepTo(0, uint32(seed%4))
		sweep.Policy.Witnesses, sweep.Level = 2, levelOf(seed)
		for range 4 {
			sweep.Far, sweep.Horizon = sweep.Horizon*min(seed%3, 1), w.now()
			ingest(t, s, w.episode(60)...)
			late, marked, overtaken := w.episode(25), sweep, w.rng.IntN(2) == 0
			marked.Meanwhile = func() { ingest(t, s, late...) }
			ingest(t, s, slices.DeleteFunc(slices.Clone(late), func(m *made) bool { return overtaken && m.id.Clock() >= sweep.Horizon })...)
			fresh := w.open(disktest.New())
			ingest(t, fresh, w.deliveries(w.claims)...)
			settle(t, fresh)
			collect(t, fresh, sweep)
			collect(t, s, marked)
			before, held, heldAfresh := w.oracle(w.claims), w.heldBy(s), w.heldBy(fresh)
			w.equal("what only the new store keeps", len(only(heldAfresh, func(m *made) bool { return !held[m] })), 0)
			w.equal("the two keep as much", overtaken || len(held) == len(heldAfresh), true)
			w.keepOnly(held)
			w.judgeJoinedCollection(before, w.oracle(w.claims), sweep)
		}
	})
}

func TestRecordsAfterTheMarkingLoseNothingOfJoinedFindings(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12}[seed%2]).withLinks()
		s, sweep := w.open(disktest.New()), sweepTo(0, uint32(seed%4))
		sweep.Policy.Witnesses, sweep.Level = 2, levelOf(seed)
		for range 3 {
			sweep.Far, sweep.Horizon = sweep.Horizon*min(seed%3, 1), w.now()
			ingest(t, s, w.episode(80)...)
			marked := sweep
			marked.Meanwhile = func() {
				w.withdraw()
				for _, m := range w.claims {
					if m.Kind == claim.Retract && w.rng.IntN(2) == 0 {
						w.voidOnly(m)
					}
				}
				s.SignersChanged()
			}
			collect(t, s, marked)
			fresh := w.open(disktest.New())
			ingest(t, fresh, w.claims...)
			collect(t, fresh, sweep)
			held := w.heldBy(s)
			w.equal("what only a later marking keeps", len(only(w.heldBy(fresh), func(m *made) bool { return !held[m] })), 0)
			w.keepOnly(held)
		}
	})
}

func TestALinkGoesWithItsSubjects(t *testing.T) {
	w := newWorld(t, 1, 4).withLinks()
	s := w.open(disktest.New())
	link := w.link(1, "a", "b")
	ingest(t, s, link, w.observe(0, "a"))
	sweep := sweepTo(w.now(), 2)
	sweep.Meanwhile = func() { ingest(t, s, w.observe(2, "b")) }
	collect(t, s, sweep)
	w.holds(s, "a link whose subject is reported after the marking", true, link)
	collect(t, s, sweepTo(w.now(), 2))
	w.equal("what a joined count of 2 keeps", s.Stats().Claims, uint64(3))
	collect(t, s, sweepTo(w.now(), 3))
	w.equal("what is left", s.Stats().Claims, uint64(0))
}
