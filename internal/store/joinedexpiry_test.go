package store

import (
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// drain takes all the events that a watch has.
func (r *joinedReader) drain(watch *Watch) {
	o := r.oracle(r.claims)
	for idle := false; !idle; idle = watch.Idle() {
		events, err := watch.Step()
		must(r.t, err)
		for _, e := range events {
			r.take(o, e)
		}
	}
	r.equal("what the reader was told", r.told, r.due(o))
}

func TestLinksAndAJoinedWatchOutlastCollections(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12}[seed%2]).withLinks()
		s, sweep := w.open(disktest.New()), sweepTo(0, uint32(seed%4))
		sweep.Policy.Witnesses = 2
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
			before := w.oracle(w.claims)
			w.keepOnly(w.heldBy(s))
			r.drain(watch)
			after, stays := w.oracle(w.claims), map[string]bool{}
			for _, f := range after.findings {
				stays[f.Subject] = stays[f.Subject] || f.SameAs == ""
			}
			for id, was := range before.findings {
				if was.Holds && (stays[was.Subject] || stays[was.SameAs]) {
					w.equal("a link holds while a subject stays", after.findings[id] != nil && after.findings[id].Holds, true)
				}
			}
			must(t, s.Reclaim(t.Context()))
			w.check(s, w.claims)
		}
		w.verify(s)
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
	w.equal("what is left", s.Stats().Claims, uint64(0))
}
