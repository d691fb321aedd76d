package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/expiry"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// One NextLasting passes up to so many claims, and looks into the findings of so many.
const lastingPassed, lastingJudged = 1 << 20, 4 << 10

// lastingRetractions is the most retractions that one NextLasting names.
const lastingRetractions = 8 << 10

// Lasting is a search for the claims that a peer must take from this store though they are from before its floor, and
// though no collection here has gone as far: those that the policy keeps for their own sake, or for a later claim's count.
//
// It names all retractions, unless the peer has the same. Then it looks among the claims from the horizon on,
// and the older ones that have come lately. Peers have had the rest.
type Lasting struct {
	// Before is the peer's floor, and KeepCount the policy's.
	Before    uint64
	KeepCount int
	// Retractions is the peer's RetractionsDigest as of Before.
	Retractions uint64
	// Taken is what an earlier search gave the peer. Of that, only the claims of Node are looked at again, since the
	// peer may now hold the finding of one that it declined.
	Taken expiry.Taken
	// Late leaves out all that have not come lately, for a peer that has covered this node since its floor.
	Late bool
	// Own leaves out all that the peer may be taken to have had: those signed neither on Node, which is this one,
	// nor on one that is Away. So does a store that is filling.
	Own  bool
	Node string
	// Rejoined also looks at claims from before the horizon, if their finding has gained one lately.
	// The peer may have dropped them just before that. It costs a look at each such claim's finding.
	Rejoined bool
	// Away, if set, reports whether the peer has not covered a node since its floor.
	Away func(node string) bool
	// Among, if set, is the only claims to look at, however old.
	Among []claim.ID
	At    expiry.Cursor
}

// Wanted returns the offered claims that are to be taken. It judges them all at one
// moment, or a claim that is being collected would be wanted for its own finding's sake.
func (s *Store) Wanted(offers []expiry.Offer) (ids []claim.ID, err error) {
	err = s.survey(func(v survey) error {
		for _, o := range offers {
			_, held, err := v.Ledger.SeqOf(&o.ID)
			wanted := !held
			if wanted && err == nil && o.Until < s.writer.floor.Load() {
				_, wanted, err = v.Find(&o.Finding)
			}
			if err != nil {
				return err
			} else if wanted {
				ids = append(ids, o.ID)
			}
		}
		return nil
	})
	return ids, err
}

// Done reports whether there is no more to find.
func (l *Lasting) Done() bool { return l.Before == 0 || l.At.Seq == math.MaxUint64 }

// arrivals is the head as each of the last two collections began, or else at Open. What is after the earlier has come lately.
type arrivals struct {
	earlier, later uint64
	// filling is set in a store that was empty at Open, until it has collected. All its old claims came from peers.
	filling bool
}

func (s *Store) noteArrivals(head uint64) {
	next := &arrivals{earlier: s.arrivals.Load().later, later: head}
	if s.arrivals.Load().filling {
		next.earlier = head
	}
	s.arrivals.Store(next)
}

// NextLasting carries a search a little further. A claim of Node, or of one that is Away, that decides a count is offered
// even if it does not seem to last. This store may not know yet that the finding has gone on; the peer does.
func (s *Store) NextLasting(l *Lasting) (offers []expiry.Offer, err error) {
	if len(l.Among) > 0 {
		return s.lastingAmong(l)
	}
	if l.At.Below != (claim.ID{}) {
		if offers, err = s.nextRetractions(l); len(offers) > 0 || err != nil {
			return offers, err
		}
	}
	horizon, came := s.DroppedBefore(), s.arrivals.Load()
	if l.Late || horizon >= l.Before {
		l.At.Seq = max(l.At.Seq, came.earlier)
	}
	err = s.survey(func(v survey) (err error) {
		from, passed, judged, o := l.At.Seq, 0, 0, v.offering(l)
		l.At.Seq = math.MaxUint64
		since := new(seqset.Set)
		if from < l.Taken.Seq && l.Taken.Clock < l.Before {
			if since, err = v.between(l.Taken.Clock, l.Before); err != nil {
				return err
			}
		}
		scanErr := v.EachRow(min(from, v.End()), v.End(), func(r *tally.Row) bool {
			if passed++; passed > lastingPassed || judged == lastingJudged {
				l.At.Seq = r.Seq
				return false
			}
			if r.At >= l.Before {
				return true
			} else if r.At < horizon && r.Seq < came.earlier {
				var had bool
				if had, err = o.peersHaveHad(r, horizon, came); had || err != nil {
					return err == nil
				}
			}
			node := v.Census().Node(r.Signer)
			unseen := node == l.Node || l.Away != nil && l.Away(node)
			if !unseen && (l.Own || came.filling) || r.Seq < l.Taken.Seq && node != l.Node && !since.Contains(r.Seq) {
				return true
			}
			judged++
			err = o.consider(r, unseen)
			return err == nil
		})
		offers = o.offers
		return cmp.Or(err, scanErr)
	})
	return offers, err
}

func (s *Store) lastingAmong(l *Lasting) (offers []expiry.Offer, err error) {
	err = s.survey(func(v survey) error {
		o := v.offering(l)
		for i := range l.Among {
			seq, held, err := o.reader.SeqOf(&l.Among[i])
			var r tally.Row
			if held && err == nil {
				r, err = v.Row(seq)
			}
			if held && err == nil {
				err = o.consider(&r, true)
			}
			if err != nil {
				return err
			}
		}
		offers = o.offers
		return nil
	})
	return offers, err
}

// offering is the offers of one NextLasting.
type offering struct {
	survey
	*Lasting
	reader ledger.Reader
	offers []expiry.Offer
	// These hold, for each finding that has been looked into, the seqs of its deciders and its newestClock.
	decides map[uint64]map[uint64]bool
	newest  map[uint64]uint64
}

func (v survey) offering(l *Lasting) *offering {
	return &offering{survey: v, Lasting: l, reader: v.Ledger.Reader(), decides: map[uint64]map[uint64]bool{}, newest: map[uint64]uint64{}}
}

// peersHaveHad reports whether to pass over a claim that came long ago, and is dated before the horizon.
func (o *offering) peersHaveHad(r *tally.Row, horizon uint64, came *arrivals) (bool, error) {
	if clock, err := o.clockOf(r); clock >= horizon || err != nil || !o.Rejoined {
		return clock < horizon, err
	}
	h, err := o.Head(r.Finding)
	return h.Last < came.earlier, err
}

// consider offers a claim that lasts. It also offers one that decides a count, if the peer may not have seen it.
func (o *offering) consider(r *tally.Row, unseen bool) error {
	until, err := o.lastsUntil(r)
	if err != nil || until == 0 || until < o.Before && !unseen {
		return err
	}
	if until != expiry.ForGood {
		if decides, err := o.isDecider(r); !decides {
			return err
		}
	}
	held, err := o.reader.Load(r.Seq)
	if err == nil && held.ID.Clock() < o.Before {
		o.offers = append(o.offers, expiry.Offer{ID: held.ID, Finding: held.Finding(), Until: until})
	}
	return err
}

// lastsUntil returns the highest floor at which a claim may be kept, or 0 for one that only a child could keep.
func (o *offering) lastsUntil(r *tally.Row) (until uint64, err error) {
	lasts := r.Kind == claim.Retract
	if !lasts && o.KeepCount > 0 {
		lasts, err = o.CountAtLeast(r.Finding, o.KeepCount)
	}
	if lasts {
		return expiry.ForGood, err
	} else if err != nil || r.Role != standing.Own {
		return 0, err
	}
	return o.newestClock(r.Finding)
}

// newestClock returns that of a finding's claims, whatever their kind and order of arrival. Of a
// finding that is too large to go through it takes the last to come, and the newest that can stand.
func (o *offering) newestClock(finding uint64) (newest uint64, err error) {
	if newest = o.newest[finding]; newest != 0 {
		return newest, nil
	}
	h, err := o.Head(finding)
	if err != nil {
		return 0, err
	}
	var from uint64
	if h.Claims >= mostSteps && !o.Ledger.WasDropped(h.LastStep) {
		last, err := o.Step(h.LastStep)
		if err != nil {
			return 0, err
		}
		from, newest = h.Last, max(last.Clock, last.Last.At)
	}
	listErr := o.Survey.EachInFinding(finding, from, func(r *tally.Row) bool {
		var clock uint64
		clock, err = o.clockOf(r)
		newest = max(newest, clock, 1)
		return err == nil
	})
	o.newest[finding] = newest
	return newest, cmp.Or(err, listErr)
}

// clockOf returns the clock of a claim's id, which is after its At if a parent's is.
// A bystander's is not in the index, but is then all but that of a claim of its finding.
func (v survey) clockOf(r *tally.Row) (uint64, error) {
	if r.Kind == claim.Observe || r.Role == standing.Bystander {
		return r.At, nil
	}
	step, err := v.StepOf(r)
	return step.Clock, err
}

// isDecider asks only whether a claim added a witness, if its finding is too large to go through.
func (o *offering) isDecider(r *tally.Row) (bool, error) {
	h, err := o.Head(r.Finding)
	if err != nil {
		return false, err
	} else if h.Claims-h.Relays >= mostSteps {
		step, err := o.StepOf(r)
		return err == nil && step.Grown == r.Seq, err
	}
	if o.decides[r.Finding] == nil {
		var steps []standing.Claim
		steps, err = o.Steps(r.Finding)
		o.decides[r.Finding] = map[uint64]bool{}
		for _, c := range expiry.Deciders(steps, o.Census(), o.Order(&err)) {
			o.decides[r.Finding][c.Seq] = true
		}
	}
	return err == nil && o.decides[r.Finding][r.Seq], err
}

// RetractionsDigest sums up the retractions below an id.
func (s *Store) RetractionsDigest(below claim.ID) (digest uint64, err error) {
	err = s.eachRetraction(below, func(id claim.ID) { digest += binary.BigEndian.Uint64(id[claim.IDSize-8:]) })
	return digest, err
}

func (s *Store) eachRetraction(below claim.ID, fn func(claim.ID)) error {
	return s.survey(func(v survey) error {
		return v.EachRetraction(func(id claim.ID) {
			if id.Compare(below) < 0 {
				fn(id)
			}
		})
	})
}

func (s *Store) nextRetractions(l *Lasting) (offers []expiry.Offer, err error) {
	below := l.At.Below
	l.At.Below = claim.ID{}
	if digest, err := s.RetractionsDigest(below); digest == l.Retractions || err != nil {
		return nil, err
	}
	var ids []claim.ID
	err = s.eachRetraction(below, func(id claim.ID) { ids = append(ids, id) })
	if slices.SortFunc(ids, claim.ID.Compare); len(ids) > lastingRetractions {
		ids = ids[len(ids)-lastingRetractions:]
		l.At.Below = ids[0]
	}
	for _, id := range ids {
		offers = append(offers, expiry.Offer{ID: id, Until: expiry.ForGood})
	}
	return offers, err
}
