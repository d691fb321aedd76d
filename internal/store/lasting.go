package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/expiry"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// One NextLasting passes up to so many claims, and looks into the findings of so many.
const lastingPassed, lastingJudged = 1 << 20, 4 << 10

// Lasting is a search for the claims that a peer must take from this store though they are from before its floor, and
// though no collection here has gone as far: those that the policy keeps for their own sake, or for a later claim's count.
//
// It looks among the claims from the horizon on, and the older ones that have come lately. Peers have had the rest.
type Lasting struct {
	// Before is the peer's floor, and KeepCount the policy's.
	Before    uint64
	KeepCount int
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
	// From is the seq that the search has got to.
	From uint64
	// Offers is, after each NextLasting, the claims of Node and of those Away that it passed over, and that add a
	// witness to their finding. This store may not know yet that the finding has gone on; the peer does.
	Offers []expiry.Offer
}

// Wanted returns the offered claims whose findings are held.
func (s *Store) Wanted(offers []expiry.Offer) (ids []claim.ID, err error) {
	err = s.survey(func(v survey) error {
		for i := range offers {
			if _, held, err := v.Find(&offers[i].Finding); err != nil {
				return err
			} else if held {
				ids = append(ids, offers[i].ID)
			}
		}
		return nil
	})
	return ids, err
}

// Done reports whether there is no more to find.
func (l *Lasting) Done() bool { return l.Before == 0 || l.From == math.MaxUint64 }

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

// NextLasting carries a search a little further, and returns any ids that it finds, parents first.
func (s *Store) NextLasting(l *Lasting) (ids []claim.ID, err error) {
	horizon, came := s.DroppedBefore(), s.arrivals.Load()
	if l.Late || horizon >= l.Before {
		l.From = max(l.From, came.earlier)
	}
	err = s.survey(func(v survey) (err error) {
		from, passed, judged, reader := l.From, 0, 0, v.Ledger.Reader()
		l.From, l.Offers = math.MaxUint64, nil
		since := roaring64.New()
		if from < l.Taken.Seq && l.Taken.Clock < l.Before {
			if since, err = v.between(l.Taken.Clock, l.Before); err != nil {
				return err
			}
		}
		scanErr := v.EachRow(min(from, v.End()), v.End(), func(r *tally.Row) bool {
			if passed++; passed > lastingPassed || judged == lastingJudged {
				l.From = r.Seq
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
			var lasts, witness bool
			var held ledger.Held
			if lasts, witness, err = v.lasts(r, l); err != nil || !lasts && (!unseen || !witness) {
				return err == nil
			}
			switch held, err = reader.Load(r.Seq); {
			case err != nil || held.ID.Clock() >= l.Before:
			case lasts:
				ids = append(ids, held.ID)
			default:
				l.Offers = append(l.Offers, expiry.Offer{ID: held.ID, Finding: held.Finding()})
			}
			return err == nil
		})
		return cmp.Or(err, scanErr)
	})
	return ids, err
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

// Retractions returns up to so many of the highest ids of retractions below an id, highest first, and a digest of them all.
func (s *Store) Retractions(below claim.ID, limit int) (ids []claim.ID, digest uint64, err error) {
	err = s.survey(func(v survey) error {
		return v.EachRetraction(func(id claim.ID) {
			if id.Compare(below) >= 0 {
				return
			}
			if digest += binary.BigEndian.Uint64(id[claim.IDSize-8:]); limit > 0 {
				ids = append(ids, id)
			}
		})
	})
	slices.SortFunc(ids, func(a, b claim.ID) int { return b.Compare(a) })
	return ids[:min(len(ids), limit)], digest, err
}
