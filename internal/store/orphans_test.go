package store

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestACopyThatIsPublishedHereIsAcceptedHoweverOld(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	s, parent := w.open(fs), w.observe(0, "s")
	published, cached := w.relay(0, parent), w.relay(1, parent)
	_, err := s.Ingest(blocksOf(published, cached), IngestOptions{Copy: true})
	must(t, err)
	ingest(t, s, published)
	must(t, s.Close())
	s = w.open(fs)
	collect(t, s, sweepTo(w.now(), 2))
	ingest(t, s, parent)
	w.holds(s, "the published claim", true, published)
	w.holds(s, "the copy", false, cached)
}

func TestOnlyAnOldBlockInTransitGoesWithTheHorizon(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	o := w.options(fs)
	s, parent := open(t, o), w.observe(0, "s")
	old, copied, adopted, published := w.relay(0, parent), w.relay(1, parent), w.relay(2, parent), w.relay(3, parent)
	young := w.derive(0, "young", parent)
	for _, options := range []IngestOptions{{Source: 2, InTransit: AllInTransit}, {Source: 2, InTransit: func(id *claim.ID) bool { return *id != copied.id }}} {
		_, err := s.Ingest(blocksOf(old, copied, adopted, published, young), options)
		must(t, err)
	}
	ingest(t, s, published)
	must(t, s.Adopt([]claim.ID{adopted.id}))
	_, err := s.Ingest(blocksOf(copied, adopted, published), IngestOptions{Source: 2, InTransit: AllInTransit})
	must(t, err)
	killed := w.open(fs.Kill())
	must(t, s.compactPool(t.Context()))
	for _, s := range []*Store{s, killed, w.open(fs.Kill())} {
		lasting, cached, err := s.PendingIDs()
		must(t, err)
		w.equal("claims to hand over", len(lasting)+len(cached), 3)
		s.DropTransit(young.id.Clock())
		w.equal("claims left", s.Waiting(), 4)
		w.equal("whether the old one waits", s.pool.Holds(&old.id), false)
	}
}

// Each claim may have been accepted elsewhere, and have expired there, while its copy waited here.
func TestAnOldCopyWhoseParentComesIsAcceptedUnlessItIsARelayThatThePolicyDrops(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := w.open(fs)
	lone, counted, second, witness := w.observe(0, "lone"), w.observe(0, "counted"), w.observe(1, "counted"), w.observe(0, "stays")
	conclusion, awaited, cited := w.derive(0, "stays", witness), w.relay(2, lone), w.relay(0, lone)
	expired := []*made{w.relay(1, lone)}
	kept := []*made{w.relay(2, counted), w.retract(0, lone), w.derive(1, "stays", lone), w.derive(1, "alone", lone), awaited, cited}
	sweep := sweepTo(w.now(), 2)
	sweep.Awaited = []Prefix{Prefix(awaited.id[:])}
	fromPeer := func(claims ...*made) {
		_, err := s.Ingest(blocksOf(claims...), IngestOptions{Source: 2})
		must(t, errors.Join(err, s.tendPool(t.Context())))
	}
	fromPeer(append(expired, kept...)...)
	w.equal("the collection", collect(t, s, sweep), outcome{})
	young := []*made{w.relay(3, lone), w.relay(3, cited)}
	fromPeer(young...)
	s.stop() // so that the first kill comes before the pool is compacted
	s.workers.Wait()
	_, err := s.Ingest(blocksOf(witness, conclusion, second, counted, lone), IngestOptions{Source: 2})
	must(t, err)
	killed := func() *Store {
		o := w.options(fs.Kill())
		o.Opened = func(s *Store) { Resume(s, sweep) }
		return open(t, o)
	}
	early := killed()
	must(t, s.tendPool(t.Context()))
	for _, s := range []*Store{s, early, w.open(fs.Kill())} {
		settle(t, s)
		w.holds(s, "a copy that the policy keeps", true, append(kept, young...)...)
		w.holds(s, "one that it drops", false, expired...)
		w.equal("pending", s.Stats().Pending, uint64(0))
	}
}

// Each copy is the last of its claim, and is released before anything shows that the policy keeps it.
func TestTheNextCutJudgesAnOldConclusionThatLeavesThePool(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	crashes := []*made{w.saw(0, "x", ""), w.saw(1, "x", ""), w.saw(2, "y", ""), w.saw(3, "z", "")}
	conclude := func(by int, subject, verdict string, from *made) *made {
		return w.make(w.enrolments[by], claim.Claim{Kind: claim.Derive, Subject: subject, Verdict: verdict}, from)
	}
	confirmed := []*made{conclude(0, "x", "benign", crashes[0]), conclude(1, "x", "benign", crashes[1])}
	relay := w.relay(2, crashes[2])
	withVerdict, lone := conclude(2, "y", "exploitable", relay), conclude(3, "z", "benign", crashes[3])
	sweep := sweepTo(w.now(), 2)
	sweep.Policy.KeepVerdict = "exploitable"
	_, err := s.Ingest(blocksOf(append(confirmed, relay, withVerdict, lone)...), IngestOptions{Source: 2})
	must(t, errors.Join(err, s.tendPool(t.Context())))
	collect(t, s, sweep)
	_, err = s.Ingest(blocksOf(crashes...), IngestOptions{Source: 2})
	must(t, err)
	settle(t, s)
	collect(t, s, sweep)
	w.holds(s, "two that count together", true, confirmed...)
	w.holds(s, "one with the kept verdict, and the relay beneath it", true, withVerdict, relay)
	w.holds(s, "one that nothing keeps", false, lone)
}
