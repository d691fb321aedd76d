package tally

import (
	"context"
	"encoding/binary"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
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
func (s *Queries) Claims(ctx context.Context, q ClaimQuery) ([]Resolved, string, error) {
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
		for _, enrolment := range v.census.Enrolments(q.Agent) {
			lists = append(lists, v.ix.postingList(listOfSigner, uint64(enrolment)))
		}
		return concat(lists...), nil
	}
	var until []byte
	if q.Until != 0 {
		until = binary.BigEndian.AppendUint64(nil, q.Until)
	}
	since := binary.BigEndian.AppendUint64(nil, q.Since)
	return tableList(v.IDs, since, until, func(_, value []byte) uint64 { return ledger.SeqIn(value) }), nil
}

func (q *ClaimQuery) pick(v view, seq uint64) (Resolved, bool, error) {
	h, err := v.load(seq)
	if err != nil {
		return Resolved{}, false, err
	}
	if signer, _ := v.signers.Signer(h.Enrolment); !q.matches(h.ID, signer.Origin) {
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
	return func(from []byte, fn func([]byte, uint64) bool) error {
		var slot pool.Slot
		if len(from) == 8 {
			slot = pool.Slot(binary.BigEndian.Uint64(from))
		}
		for ; ; slot++ {
			if slot = v.pool.Next(slot, q.Agent); slot == 0 {
				return nil
			}
			if key := seqBytes(uint64(slot)); !fn(key[:], uint64(slot)) {
				return nil
			}
		}
	}, nil
}

func (q *ClaimQuery) pickPending(v view, slot uint64) (Resolved, bool, error) {
	waiting, err := v.pool.At(pool.Slot(slot))
	if waiting == nil {
		return Resolved{}, false, err
	}
	if _, held, err := v.SeqOf(&waiting.ID); held || err != nil {
		return Resolved{}, false, err
	}
	r, err := v.resolveWaiting(waiting)
	return r, q.matches(r.ID, r.Agent), err
}
