package store

import (
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/lineage"
)

// view reads claims by seq for one request. Its methods need the store's lock.
type view struct {
	*Store
	reader *blocklog.Reader
	asOf   uint64 // the revocations to heed
}

// view starts a view. The caller holds the lock.
func (s *Store) view() view { return view{s, s.log.Reader(), s.signers.revocations} }

// held is an accepted claim as it was signed, with its row.
type held struct {
	claim.Claim
	id     claim.ID
	record blocklog.Record
	row    row
}

func (v view) record(seq uint32) (blocklog.Record, row, error) {
	r, err := v.ix.row(seq)
	if err != nil {
		return blocklog.Record{}, r, err
	}
	record, err := v.reader.Read(r.position)
	return record, r, err
}

// load reads a claim. The id is worked out from the bytes read, so it always matches them.
func (v view) load(seq uint32) (h held, err error) {
	if h.record, h.row, err = v.record(seq); err != nil {
		return h, err
	}
	if h.Claim, h.id, err = claim.Decode(h.record.Payload); err != nil {
		return h, fmt.Errorf("%w: %v: %w", blocklog.ErrDamaged, h.row.position, err)
	}
	return h, nil
}

// stampBefore identifies the history of the first n claims.
func (v view) stampBefore(n uint32) (uint32, error) {
	if n == 0 {
		return 0, nil
	}
	record, _, err := v.record(n - 1)
	return record.Stamp, err
}

// count returns the distinct, unrevoked origins in the union of sets.
func (v view) count(sets ...lineage.SetRef) (int, error) {
	if enrolment, ok := sets[0].Only(); ok && len(sets) == 1 {
		if _, counted := v.signers.census.Origin(enrolment, v.asOf); counted {
			return 1, nil
		}
		return 0, nil
	}
	members, err := v.ix.graph.Members(sets...)
	return v.signers.census.Count(members, v.asOf), err
}
