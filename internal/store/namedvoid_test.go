package store

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
)

func TestAVoidByNameTakesNoOtherClaimOfItsDate(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := w.open(fs)
	sighting := func(subject string) *made {
		return w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "v", At: 7})
	}
	held, late, honest := sighting("held"), sighting("late"), sighting("honest")
	ingest(t, s, held)
	w.void(held.by.Origin, 7, 7, held, late)
	s.SignersChanged()
	ingest(t, s, late, honest)
	check := func(when string) {
		for m, stands := range map[*made]bool{held: false, late: false, honest: true} {
			got, err := s.Claim(m.id)
			must(t, err)
			w.equal("whether "+m.Subject+" stands "+when, got.Stands, stands)
		}
	}
	check("at first")
	must(t, s.Close())
	s = w.open(fs)
	check("after a restart")
	must(t, errors.Join(s.Close(), removeIndex(s.options)))
	s = w.open(fs)
	check("after a rebuild")
}

// steppedLab is one whose time is out by so many nanoseconds.
type steppedLab struct{ by *atomic.Int64 }

func (l steppedLab) Now() time.Time { return time.Now().Add(time.Duration(l.by.Load())) }
func (steppedLab) InSync() bool     { return true }

func TestAVoidSaysThatTheClockSteppedAndCanGoByAClaim(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w, fs, lab := newWorld(t, 1, 4), disktest.New(), steppedLab{new(atomic.Int64)}
			var s *Store
			run := func(by time.Duration, subject string) *made {
				if s != nil {
					must(t, s.Close())
				}
				time.Sleep(time.Minute)
				lab.by.Store(int64(by))
				s = w.open(fs)
				s.FollowLab(lab)
				m := w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "v", At: uint64(lab.Now().UnixMicro())})
				ingest(t, s, m)
				time.Sleep(time.Minute)
				return m
			}
			good, misdated := run(0, "good"), run(step, "misdated")
			lab.by.Store(0)
			must(t, s.Close())
			s = w.open(fs)
			now := uint64(time.Now().UnixMicro())
			found, err := s.reads().Misdated(t.Context(), good.by.Origin, good.by.Node, identity.Void{Since: now - 600_000_000, Until: now})
			must(t, err)
			w.equal("what a span leaves", found, query.Misdated{Uncovered: 1, UncoveredIDs: []claim.ID{misdated.id}, Doubts: []query.Doubt{query.Stepped}})
			found, err = s.reads().MadeAfter(t.Context(), good.by.Origin, good.by.Node, good.id)
			must(t, err)
			w.equal("what came after", found, query.Misdated{Named: []identity.NamedClaim{{ID: misdated.id, At: misdated.At}}})
			must(t, s.Close())
		})
	}
}

func TestAVoidDoubtsWhatCameBeforeAClaimThatWasOlderThanItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, lab := newWorld(t, 1, 4), steppedLab{new(atomic.Int64)}
		s := w.open(disktest.New())
		s.FollowLab(lab)
		sighting := func(subject string) *made {
			time.Sleep(time.Minute)
			return w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "v", At: uint64(lab.Now().UnixMicro())})
		}
		ingest(t, s, sighting("earlier"))
		late, since := sighting("comes late"), sighting("published since")
		ingest(t, s, since)
		ingest(t, s, late)
		found, err := s.reads().MadeAfter(t.Context(), late.by.Origin, "another node", late.id)
		must(t, err)
		w.equal("what is left", found.UncoveredIDs, []claim.ID{since.id})
		must(t, s.Close())
	})
}
