package store

import (
	"context"
	"encoding/binary"

	"tallowreach.example/echomem/claim"
)

// ClaimQuery picks claims. Every field that is set must match.
type ClaimQuery struct {
	Finding *claim.FindingID
	Agent   string
	// Since and Until bound the id's clock to [Since, Until). 0 is no bound.
	Since, Until uint64
	// Pending lists the pool in place of the accepted claims.
	Pending bool
	Limit   int
	After   string
}

func (r Resolved) size() int { return len(r.Block.Payload) + len(r.Body) }

func (q *ClaimQuery) matches(id claim.ID, agent string) bool {
	return (q.Agent == "" || q.Agent == agent) && id.Clock() >= q.Since && (q.Until == 0 || id.Clock() < q.Until)
}

// Claims returns a page of claims and the cursor of the next, or "". A finding's
// or an enrolment's claims come in order of acceptance, and others in id order.
func (s *Store) Claims(ctx context.Context, q ClaimQuery) ([]Resolved, string, error) {
	if q.Pending {
		return page(ctx, s, q.After, q.Limit, q.pendingSource, q.pickPending)
	}
	return page(ctx, s, q.After, q.Limit, q.source, q.pick)
}

func (q *ClaimQuery) source(v view) (list, error) {
	switch {
	case q.Finding != nil:
		finding, found, err := v.ix.findFinding(*q.Finding)
		if !found || err != nil {
			return concat(), err
		}
		return v.ix.findingList(listOfFinding, finding), nil
	case q.Agent != "":
		var lists []list
		for _, enrolment := range v.signers.census.Enrolments(q.Agent) {
			lists = append(lists, v.ix.postingList(listOfSigner, enrolment))
		}
		return concat(lists...), nil
	}
	var until []byte
	if q.Until != 0 {
		until = binary.BigEndian.AppendUint64(nil, q.Until)
	}
	since := binary.BigEndian.AppendUint64(nil, q.Since)
	return tableList(v.ix.ids, since, until, func(_, seq []byte) uint32 { return binary.BigEndian.Uint32(seq) }), nil
}

func (q *ClaimQuery) pick(v view, seq uint32) (Resolved, bool, error) {
	h, err := v.load(seq)
	if err != nil {
		return Resolved{}, false, err
	}
	if signer, _ := v.options.Signers.Signer(h.Enrolment); !q.matches(h.id, signer.Origin) {
		return Resolved{}, false, nil
	}
	r, err := v.resolveHeld(seq, &h)
	return r, true, err
}

// pendingSource lists the pool's slots that are worth reading.
func (q *ClaimQuery) pendingSource(v view) (list, error) {
	if q.Finding != nil {
		return concat(), nil // a pending claim is in no finding
	}
	return func(from []byte, fn func([]byte, uint32) bool) error {
		return numberList(1, int64(v.pool.slots)-1, 1)(from, func(key []byte, slot uint32) bool {
			e := v.pool.entry(poolSlot(slot))
			return e.position == 0 || q.Agent != "" && v.pool.accounts[e.account].origin != q.Agent || fn(key, slot)
		})
	}, nil
}

func (q *ClaimQuery) pickPending(v view, slot uint32) (Resolved, bool, error) {
	r, waits, err := v.resolvePooled(poolSlot(slot))
	return r, waits && q.matches(r.ID, r.Agent), err
}
