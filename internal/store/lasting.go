package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// lastingAtOnce is how many claims one NextLasting looks at.
const lastingAtOnce = 16 << 10

// Lasting is a search for the claims from before a clock that a policy keeps for their own sake: retractions, and
// findings with its KeepCount. It leaves out what the last collection judged, since peers take what that left.
type Lasting struct {
	Before    uint64
	KeepCount int
	// Node, unless it is empty, is where they must have been signed. What was collected before a restart is then left out too.
	Node string

	from claim.ID
}

// Done reports whether there is no more to find.
func (l *Lasting) Done() bool { return l.from.Clock() >= l.Before }

// NextLasting carries a search a little further, and returns any ids that it finds, in order.
func (s *Store) NextLasting(l *Lasting) (ids []claim.ID, err error) {
	e := s.Expiry()
	judged := e.Collected.Horizon
	if l.Node != "" {
		judged = max(judged, e.Horizon)
	}
	if l.from.Clock() < judged {
		l.from = claim.MakeID(judged, [32]byte{})
	}
	if l.Done() {
		return nil, nil
	}
	err = s.survey(func(v survey) (err error) {
		from, looked := l.from, 0
		l.from = claim.MakeID(l.Before, [32]byte{})
		scanErr := v.Ledger.Scan(from[:], binary.BigEndian.AppendUint64(nil, l.Before), func(id []byte, seq uint64) bool {
			if looked++; looked > lastingAtOnce {
				l.from = claim.ID(id)
				return false
			}
			var r tally.Row
			if r, err = v.Row(seq); err != nil || l.Node != "" && v.Census().Node(r.Signer) != l.Node {
				return err == nil
			}
			lasts := r.Kind == claim.Retract
			if !lasts && l.KeepCount > 0 {
				lasts, err = v.CountAtLeast(r.Finding, l.KeepCount)
			}
			if lasts {
				ids = append(ids, claim.ID(id))
			}
			return err == nil
		})
		return cmp.Or(err, scanErr)
	})
	return ids, err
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
