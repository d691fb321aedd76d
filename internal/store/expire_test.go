package store

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/store/tally"
)

// withAncestors adds to a set all that its claims cite.
func withAncestors(set claimSet) claimSet {
	for stack := slices.Collect(maps.Keys(set)); len(stack) > 0; {
		m := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for _, parent := range m.parents {
			if !set[parent] {
				set[parent], stack = true, append(stack, parent)
			}
		}
	}
	return set
}

func seqOf(t *testing.T, p tally.Pinned, m *made) uint64 {
	seq, held, err := p.Ledger.SeqOf(&m.id)
	if must(t, err); !held {
		t.Fatalf("%v is not held", m.id)
	}
	return seq
}

// expire drops the world's claims that are not kept, from the store and from the world.
// late runs after the choice, and what it makes is accepted before the drop.
func (w *world) expire(t *testing.T, s *Store, kept claimSet, late func() []*made) {
	doomed, seqs := Doomed{Seqs: roaring64.New(), Before: claim.MaxClock}, map[*made]uint64{}
	must(t, s.Read(func(p tally.Pinned) error {
		for _, m := range w.claims {
			if !kept[m] {
				seqs[m] = seqOf(t, p, m)
				doomed.Seqs.Add(seqs[m])
			}
		}
		return nil
	}))
	plan, err := s.planDrop(t.Context(), doomed)
	must(t, err)
	fresh := late()
	ingest(t, s, fresh...)
	for _, m := range fresh {
		kept[m] = true
	}
	must(t, s.dropAsPlanned(t.Context(), plan, doomed, func(tally.Pinned) error {
		for m := range withAncestors(kept) {
			if seq, was := seqs[m]; was {
				doomed.Seqs.Remove(seq)
			}
		}
		return nil
	}))
	w.claims = slices.DeleteFunc(w.claims, func(m *made) bool { return !kept[m] })
	maps.DeleteFunc(w.byID, func(_ claim.ID, m *made) bool { return !kept[m] })
}

// episode makes claims that cite little that is older, but join older findings.
func (w *world) episode(n int) []*made {
	old := w.claims
	w.claims, w.elapsed = []*made{}, w.elapsed+len(old)+n
	if len(old) > 0 {
		w.claims = append(w.claims, pick(w.rng, old...))
	}
	fresh := w.grow(n)
	w.claims = append(old, fresh...)
	return fresh
}

func TestAnswersAfterADropAreThoseOfTheClaimsThatStay(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, []int{3, 12, 80}[seed%3]), disktest.New()
		s := w.open(fs)
		for range 5 {
			recent := len(w.claims) + w.rng.IntN(400)
			for range 12 {
				ingest(t, s, w.episode(25)...)
				must(t, s.checkpoints.take())
			}
			kept := claimSet{}
			for i, m := range w.claims {
				if i >= recent || m.Kind == claim.Retract || w.rng.IntN(60) == 0 {
					kept[m] = true
				}
			}
			w.expire(t, s, withAncestors(kept), func() []*made { return w.episode(10) })
			w.check(s, w.claims)
			must(t, s.Reclaim(t.Context(), tally.Tracer{}))
			w.check(s, w.claims)
			w.equal("findings", int(s.Stats().Findings), len(w.oracle(w.claims).findings))
			switch w.rng.IntN(4) {
			case 0:
				fs = fs.Kill()
				s = w.open(fs)
			case 1:
				w.verify(s)
				s = w.open(fs)
			case 2:
				w.withdraw()
				s.SignersChanged()
			}
		}
		w.verify(s)
	})
}

// keepDeciders adds to a set whatever decides the counts of its findings, as a collector does.
func (w *world) keepDeciders(t *testing.T, s *Store, kept claimSet) claimSet {
	must(t, s.Read(func(p tally.Pinned) error {
		survey, bySeq := s.Survey(t.Context(), p), map[uint64]*made{}
		for _, m := range w.claims {
			bySeq[seqOf(t, p, m)] = m
		}
		for size := -1; size != len(kept); {
			size = len(kept)
			findings := map[uint64]bool{}
			for m := range withAncestors(kept) {
				row, err := survey.Index().Row(seqOf(t, p, m))
				must(t, err)
				findings[row.Finding] = true
			}
			for finding := range findings {
				seqs, err := survey.Deciders(finding, func(seq uint64) bool { return kept[bySeq[seq]] })
				must(t, err)
				for _, seq := range seqs {
					kept[bySeq[seq]] = true
				}
			}
		}
		return nil
	}))
	return kept
}

func TestKeepingTheDecidersKeepsEachCountAndAWatchGoesOn(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, 4)
			s := w.open(disktest.New())
			q := WatchQuery{Threshold: Threshold{MinCount: 2}, Changes: true}
			watch, err := s.Watch(q, "")
			must(t, err)
			feed, err := s.Feed("")
			must(t, err)
			told, fed := map[claim.FindingID]int{}, map[claim.ID]bool{}
			for range 4 {
				for range 10 {
					ingest(t, s, w.episode(20)...)
				}
				for events := soon(t, watch.Next); len(events) > 0; events = soon(t, watch.Next) {
					for _, e := range events {
						w.equal("the event is news", told[e.Finding.ID] != e.Finding.Count, true)
						if told[e.Finding.ID] = e.Finding.Count; e.Fell {
							delete(told, e.Finding.ID)
						}
					}
				}
				for events := soon(t, feed.Next); len(events) > 0; events = soon(t, feed.Next) {
					for _, e := range events {
						fed[e.ID] = true
					}
				}
				before, kept := w.oracle(w.claims), claimSet{}
				for i, m := range w.claims {
					if w.equal("fed", fed[m.id], true); i >= len(w.claims)-20 || m.Kind == claim.Retract {
						kept[m] = true
					}
				}
				w.expire(t, s, w.keepDeciders(t, s, kept), func() []*made { return nil })
				must(t, s.Reclaim(t.Context(), tally.Tracer{}))
				after := w.oracle(w.claims)
				for id, was := range before.findings {
					is, _, err := s.Finding(id)
					if after.findings[id] == nil {
						w.equal("a finding that has gone", errors.Is(err, ErrNotFound), true)
						delete(told, id)
						continue
					}
					must(t, err)
					w.equal("a kept finding", []any{is.Count, is.Nodes, is.FirstAt, is.LastAt}, []any{was.Count, was.Nodes, was.FirstAt, was.LastAt})
					w.equal("what the watch has told", told[id], map[bool]int{true: is.Count}[is.Meets(q.Threshold)])
				}
			}
		})
	})
}
