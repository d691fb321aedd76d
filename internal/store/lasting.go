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
			if wanted && err == nil && o.Finding != (claim.FindingID{}) {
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

// NextLasting carries a search a little further. A claim of Node, or of one that is Away, that adds a witness to a finding is offered
// with that finding even if it does not seem to last. This store may not know yet that the finding has gone on; the peer does.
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
		from, passed, judged, reader := l.At.Seq, 0, 0, v.Ledger.Reader()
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
			if r.At >= l.Before || r.At < horizon && r.Seq < came.earlier {
				return true
			}
			node := v.Census().Node(r.Signer)
			unseen := node == l.Node || l.Away != nil && l.Away(node)
			if !unseen && (l.Own || came.filling) || r.Seq < l.Taken.Seq && node != l.Node && !since.Contains(r.Seq) {
				return true
			}
			judged++
			offers, err = v.offer(offers, &reader, r, l, unseen)
			return err == nil
		})
		return cmp.Or(err, scanErr)
	})
	return offers, err
}

func (s *Store) lastingAmong(l *Lasting) (offers []expiry.Offer, err error) {
	err = s.survey(func(v survey) error {
		reader := v.Ledger.Reader()
		for i := range l.Among {
			seq, held, err := reader.SeqOf(&l.Among[i])
			var r tally.Row
			if held && err == nil {
				r, err = v.Row(seq)
			}
			if held && err == nil {
				offers, err = v.offer(offers, &reader, &r, l, true)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return offers, err
}

// offer appends a claim if it lasts, or if it adds a witness that the peer may not have seen.
func (v survey) offer(offers []expiry.Offer, reader *ledger.Reader, r *tally.Row, l *Lasting, unseen bool) ([]expiry.Offer, error) {
	lasts, witness, err := v.lasts(r, l)
	if err != nil || !lasts && (!unseen || !witness) {
		return offers, err
	}
	switch held, err := reader.Load(r.Seq); {
	case err != nil || held.ID.Clock() >= l.Before:
		return offers, err
	case lasts:
		return append(offers, expiry.Offer{ID: held.ID}), nil
	default:
		return append(offers, expiry.Offer{ID: held.ID, Finding: held.Finding()}), nil
	}
}

// lasts reports whether a claim is a retraction, is in a pinned finding, or added a witness to one that has gone on since.
func (v survey) lasts(r *tally.Row, l *Lasting) (lasts, witness bool, err error) {
	if lasts = r.Kind == claim.Retract; !lasts && l.KeepCount > 0 {
		lasts, err = v.CountAtLeast(r.Finding, l.KeepCount)
	}
	if lasts || err != nil || r.Role != standing.Own {
		return lasts, false, err
	}
	h, headErr := v.Head(r.Finding)
	step, err := v.StepOf(r)
	if err, witness = cmp.Or(headErr, err), step.Grown == r.Seq; err != nil || !witness || v.Ledger.WasDropped(h.Last) {
		return false, witness, err
	}
	last, err := v.Row(h.Last)
	return last.At >= l.Before, true, err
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
		offers = append(offers, expiry.Offer{ID: id})
	}
	return offers, err
}
