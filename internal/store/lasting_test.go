package store

import (
	"math"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/store/expiry"
)

func TestAnOldSecondCopyIsTakenOnlyIfItMightBeKept(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	first, alone, mistake := w.observe(1, "goes on"), w.observe(1, "alone"), w.observe(1, "mistake")
	retraction, orphan := w.retract(1, mistake), w.relay(1, w.observe(1, "absent"))
	echo, sweep := w.relay(2, first), sweepTo(w.now(), 2)
	ingest(t, s, alone, w.observe(2, "goes on"))
	w.equal("the collection", collect(t, s, sweep), Outcome{Dropped: 1})
	results, err := s.Ingest(blocksOf(alone, orphan, echo, first, retraction), IngestOptions{SecondCopy: true})
	must(t, err)
	w.equal("the refusals", []error{results[0].Err, results[1].Err, results[2].Err}, []error{ErrExpired, ErrExpired, ErrExpired})
	w.equal("what might be kept", []Status{results[3].Status, results[4].Status}, []Status{Accepted, Pending})
	w.equal("what the store vouches for", s.Expiry().Collected.Horizon, uint64(0))
}

func TestAnOfferIsWantedOnlyForTheSakeOfAnotherClaim(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	held, witness, stranger, lasting := w.observe(1, "held"), w.observe(2, "held"), w.observe(1, "unknown"), w.observe(1, "lasts")
	overtaken, floor := w.observe(1, "went on, but not far enough"), w.now()
	ingest(t, s, held)
	s.SetFloor(floor)
	wanted, err := s.Wanted([]expiry.Offer{
		{ID: held.id, Finding: held.Finding()}, {ID: held.id, Until: expiry.ForGood}, {ID: witness.id, Finding: witness.Finding()},
		{ID: stranger.id, Finding: stranger.Finding()}, {ID: lasting.id, Until: floor}, {ID: overtaken.id, Finding: overtaken.Finding(), Until: floor - 1},
	})
	w.equal("the wanted", []any{wanted, err}, []any{[]claim.ID{witness.id, lasting.id}, nil})
}

func TestWhatLastsIsToldAmongClaimsOfAnyAge(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	pinned, cited, absent := []*made{w.observe(1, "pinned"), w.observe(2, "pinned")}, w.observe(1, "cited"), w.observe(1, "absent")
	echo, sweep := w.relay(2, cited), sweepTo(w.now(), 2)
	ingest(t, s, append(pinned, cited, echo, w.derive(2, "conclusion", echo))...)
	for range 3 {
		collect(t, s, sweep)
	}
	offers, err := s.NextLasting(&Lasting{Before: w.now(), KeepCount: 2, Among: []claim.ID{pinned[1].id, cited.id, echo.id, absent.id}})
	w.equal("the offers", []any{offers, err}, []any{[]expiry.Offer{
		{ID: pinned[1].id, Finding: pinned[1].Finding(), Until: expiry.ForGood}, {ID: cited.id, Finding: cited.Finding(), Until: echo.id.Clock()},
	}, nil})
}

// The retraction keeps the finding at the peer for good, so an offer would always be taken.
func TestOnlyAClaimThatDecidesACountIsOfferedWithItsFinding(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, withdrawn, mistake := w.open(disktest.New()), w.observe(1, "x"), w.observe(1, "x")
	retraction, first, repeat, last := w.retract(1, mistake), w.observe(1, "x"), w.observe(1, "x"), w.observe(1, "x")
	ingest(t, s, withdrawn, mistake, retraction, first, repeat, last)
	offers, err := s.NextLasting(&Lasting{Before: w.now(), KeepCount: 2, Among: []claim.ID{withdrawn.id, mistake.id, first.id, repeat.id, last.id}})
	must(t, err)
	var ids []claim.ID
	for _, o := range offers {
		ids = append(ids, o.ID)
	}
	w.equal("the offers", ids, []claim.ID{first.id, last.id})
}

func TestRetractionsAreOfferedUnlessThePeerHasTheSame(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, mistake := w.open(disktest.New()), w.observe(1, "mistake")
	retraction := w.retract(1, mistake)
	sweep := sweepTo(w.now(), 2)
	ingest(t, s, mistake, retraction)
	collect(t, s, sweep)
	below := claim.MakeID(sweep.Horizon, [32]byte{})
	digest, err := s.RetractionsDigest(below)
	must(t, err)
	for theirs, want := range map[uint64][]expiry.Offer{digest: nil, 0: {{ID: retraction.id, Until: expiry.ForGood}}} {
		offers, err := s.NextLasting(&Lasting{Before: sweep.Horizon, Retractions: theirs, At: expiry.Cursor{Below: below}})
		w.equal("the offers", []any{offers, err}, []any{want, nil})
	}
}

// Two nodes whose collections left the same claims must still notice that one has taken more since.
func TestPeersLearnOfOldClaimsTakenAfterACollection(t *testing.T) {
	w := newWorld(t, 1, 4)
	a, b, old := w.open(disktest.New()), w.open(disktest.New()), w.observe(1, "x")
	sweep := sweepTo(w.now(), 2)
	collect(t, a, sweep)
	collect(t, b, sweep)
	mayLack := func() []bool {
		return []bool{a.Expiry().Collected.MayLack(b.Expiry().Collected), b.Expiry().Collected.MayLack(a.Expiry().Collected)}
	}
	ingest(t, b, w.observe(1, "young"))
	w.equal("after a young claim", mayLack(), []bool{false, false})
	_, err := b.Ingest(blocksOf(old), IngestOptions{Vouched: sweep.Horizon})
	must(t, err)
	w.equal("after an old one", mayLack(), []bool{true, false})
	collect(t, b, sweep)
	w.equal("after another collection", []any{mayLack(), b.Expiry().Collections}, []any{[]bool{false, false}, uint64(2)})
}

func TestAWitnessThatComesWhileACollectionWaitsKeepsItsFinding(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, first, second := w.open(disktest.New()), w.observe(1, "x"), w.observe(2, "x")
	ingest(t, s, first)
	sweep := sweepTo(w.now(), 2)
	sweep.Await = func() error {
		_, err := s.Ingest(blocksOf(second), IngestOptions{Vouched: math.MaxUint64})
		return err
	}
	collect(t, s, sweep)
	w.holds(s, "the witnesses", true, first, second)
}

func TestAWitnessLastsAsLongAsTheNewestClaimOfItsFinding(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, witness, mistake := w.open(disktest.New()), w.observe(1, "x"), w.observe(2, "x")
	ingest(t, s, witness, mistake)
	late := w.observe(1, "x")
	backdated := claim.Claim{Kind: claim.Derive, Subject: "x", Verdict: "exploitable", At: 1}
	for _, next := range []func() []*made{
		func() []*made { return []*made{w.relay(3, witness)} },
		func() []*made { return []*made{w.retract(2, mistake)} },
		func() []*made {
			other := w.observe(1, "y")
			return []*made{other, w.make(w.enrolments[3], backdated, other)}
		},
		func() []*made { return []*made{w.relay(2, witness), late} },
	} {
		var newest uint64
		for _, m := range next() {
			ingest(t, s, m)
			newest = max(newest, m.id.Clock())
		}
		offers, err := s.NextLasting(&Lasting{Before: w.now(), Among: []claim.ID{witness.id}})
		w.equal("the offers", []any{offers, err}, []any{[]expiry.Offer{{ID: witness.id, Finding: witness.Finding(), Until: newest}}, nil})
	}
}

// A peer compares the ids from before the horizon, so the search must take all the others.
func TestABackdatedDerivationIsSearchedByTheClockOfItsID(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, sweep := w.open(disktest.New()), sweepTo(w.now(), 2)
	root := w.observe(1, "root")
	conclusion := w.make(w.enrolments[1], claim.Claim{Kind: claim.Derive, Subject: "x", Verdict: "exploitable", At: 1}, root)
	floor := w.now()
	ingest(t, s, root, conclusion, w.observe(2, "x"))
	collect(t, s, sweep)
	collect(t, s, sweep)
	offers, err := s.NextLasting(&Lasting{Before: floor, KeepCount: 2})
	w.equal("the offers", []any{offers, err}, []any{[]expiry.Offer{{ID: conclusion.id, Finding: conclusion.Finding(), Until: expiry.ForGood}}, nil})
}
