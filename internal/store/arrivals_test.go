package store

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

type inSync struct{}

func (inSync) Now() time.Time { return time.Now() }
func (inSync) InSync() bool   { return true }

// between returns a time that is later than all so far, and earlier than all to come.
func between() time.Time {
	time.Sleep(2 * time.Microsecond)
	defer time.Sleep(2 * time.Microsecond)
	return time.Now()
}

func numbersOf(f Finding) Finding {
	f.Claims, f.Relays, f.CitedWithdrawn, f.CitedUnchecked = 0, 0, 0, false
	return f
}

func stoodAt(t *testing.T, s *Store, threshold Threshold, at time.Time, onPeer ...claim.ID) map[claim.FindingID]Finding {
	t.Helper()
	askPeer := func(ids []claim.ID) (accepted []bool, _ error) {
		for _, id := range ids {
			accepted = append(accepted, slices.Contains(onPeer, id))
		}
		return accepted, nil
	}
	stood := map[claim.FindingID]Finding{}
	for query := (StoodQuery{Threshold: threshold, At: at, Limit: 3, AskPeer: askPeer}); ; {
		page, next, err := s.Stood(t.Context(), query)
		must(t, err)
		for _, f := range page {
			stood[f.ID] = numbersOf(f.Finding)
		}
		query.After = next
		if next == "" {
			return stood
		}
	}
}

func TestWhatStoodIsWhatTheStoreHadSaid(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, 5), disktest.New()
		s := w.open(fs)
		threshold := pick(w.rng, Threshold{}, Threshold{MinCount: 2}, Threshold{MinCited: 2}, Threshold{MinCount: 1, Open: true})
		said := map[time.Time]map[claim.FindingID]Finding{}
		for range 8 {
			s.FollowLab(inSync{})
			ingest(t, s, w.grow(25)...)
			if w.rng.IntN(2) == 0 {
				w.withdraw()
				s.SignersChanged()
			}
			now := between()
			said[now] = map[claim.FindingID]Finding{}
			for query := (FindingQuery{MinCount: threshold.MinCount, MinCited: threshold.MinCited, Open: threshold.Open, Limit: 1000}); ; {
				findings, next, err := s.Findings(t.Context(), query) // a slow page ends early
				must(t, err)
				for _, f := range findings {
					said[now][f.ID] = numbersOf(f)
				}
				query.After = next
				if next == "" {
					break
				}
			}
			if w.rng.IntN(2) == 0 {
				must(t, errors.Join(s.Close(), removeIndex(s.options)))
				s = w.open(fs)
			}
		}
		for then, want := range said {
			if got := stoodAt(t, s, threshold, then); !maps.Equal(got, want) {
				t.Fatalf("at %v with %+v:\n got %+v\nwant %+v", then, threshold, got, want)
			}
		}
	})
}

func TestAnArrivalOutlastsDropsAndRebuildsAndNoCrashMakesItWrong(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, 5), disktest.New()
		s := w.open(fs)
		var held []*made
		var times []time.Time
		came := map[*made]uint64{}
		acceptedAt := func(m *made) uint64 {
			r, err := s.Claim(m.id)
			must(t, err)
			return r.AcceptedAt
		}
		for range 6 {
			s.FollowLab(inSync{})
			for range 5 {
				fresh, before := w.loners(20, 300), between()
				ingest(t, s, fresh...)
				times, held = append(times, between()), append(held, fresh...)
				for _, m := range fresh {
					if came[m] = acceptedAt(m); int64(came[m]) < before.UnixMicro() || int64(came[m]) > time.Now().UnixMicro() {
						t.Fatalf("a claim that came after %d is given %d", before.UnixMicro(), came[m])
					}
				}
			}
			newest := w.loners(1, 300)
			ingest(t, s, newest...)
			came[newest[0]] = acceptedAt(newest[0])
			kept, doomed := w.part(held, w.rng.IntN(len(held)), 3)
			held = append(kept, newest...)
			must(t, errors.Join(drop(s, doomed), s.Reclaim(t.Context()), s.Sync()))
			powerCut := w.rng.IntN(3) == 0
			if powerCut {
				ingest(t, s, w.loners(20, 300)...)
				s.Arrivals.Save()
				fs = fs.Crash(w.rng)
			} else if w.rng.IntN(2) == 0 {
				fs = fs.Kill()
			} else {
				must(t, errors.Join(s.Close(), removeIndex(s.options)))
			}
			s = w.open(fs)
			for _, m := range held {
				got := acceptedAt(m)
				if got != came[m] && (got != 0 || !powerCut) {
					t.Fatalf("a claim came at %d, and is now given %d (a power cut: %t)", came[m], got, powerCut)
				}
				came[m] = got
			}
			for _, then := range times {
				if stood, now := stoodAt(t, s, Threshold{}, then), s.Stats().Findings; len(stood) > int(now) {
					t.Fatalf("%d findings stood, of %d", len(stood), now)
				}
			}
		}
	})
}

func TestAPeerSaysWhatStoodBeforeAStoreWasFilled(t *testing.T) {
	w := newWorld(t, 1, 3)
	s, peer := w.open(disktest.New()), w.open(disktest.New())
	peer.FollowLab(inSync{})
	var all []*made
	var ids []claim.ID
	observe := func(subject string, agents ...int) {
		for _, by := range agents {
			m := w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "v", At: uint64(time.Now().Add(-time.Hour).UnixMicro())})
			ingest(t, peer, m)
			all, ids = append(all, m), append(ids, m.id)
		}
	}
	observe("old", 0, 1)
	observe("seen again", 0, 1)
	observe("rose", 0)
	start, early := between(), len(ids)
	observe("seen again", 2)
	observe("rose", 1)
	observe("new", 0, 1)
	ingest(t, s, all...)
	s.FollowLab(inSync{})
	w.equal("what the peer had", peer.AcceptedBy(start, ids), []bool{true, true, true, true, true, false, false, false, false})
	w.equal("the answers of the store that was empty", len(s.AcceptedBy(start, ids)), 0)

	counts := map[string]int{}
	for _, f := range stoodAt(t, s, Threshold{MinCount: 2}, start, ids[:early]...) {
		counts[f.Subject] = f.Count
	}
	w.equal("what stood", counts, map[string]int{"old": 2, "seen again": 2})
	w.equal("the findings that stood on nobody's word", len(stoodAt(t, s, Threshold{MinCount: 2}, start)), 0)
}
