package mend

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Peers is the other nodes of a lab.
type Peers interface {
	// Lenders names a few, with the likeliest to answer first. Each call may name others.
	Lenders() []string
	// Borrow returns those of some claims that a peer has, in order, as far as they fit in one answer. They are unchecked.
	// An error means that the peer has not answered.
	Borrow(ctx context.Context, peer string, ids []claim.ID) ([]claim.Block, error)
}

// AskedAtOnce is the most ids that Borrow is given.
const AskedAtOnce = 512

var errUnsupplied = errors.New("no peer has supplied its claims")

// name finds the ids of the lost claims that have no patch. Ids are in order of their clocks, and a claim's row has its clock.
func (m *Mender) name(p tally.Pinned, lost []ledger.Loss) (map[claim.ID]ledger.Loss, error) {
	named, rows := map[claim.ID]ledger.Loss{}, tally.Read(p)
	for _, l := range lost {
		if _, patched := m.config.Log.Patched(l.Position()); patched {
			continue
		}
		row, err := rows.Row(l.Seq)
		if err != nil {
			return nil, err
		}
		before := len(named)
		err = p.Ledger.Scan(binary.BigEndian.AppendUint64(nil, row.At), nil, func(id []byte, seq uint64) bool {
			if seq == l.Seq {
				named[claim.ID(id)] = l
			}
			return seq != l.Seq
		})
		if err != nil {
			return nil, err
		} else if len(named) == before {
			return nil, fmt.Errorf("%w: claim %d has no id", ledger.ErrInconsistent, l.Seq)
		}
	}
	return named, nil
}

// borrow asks a few peers in turn for the wanted claims, and patches the log with them.
func (m *Mender) borrow(ctx context.Context, j *job, wanted map[claim.ID]ledger.Loss) error {
	if peers := m.peers.Load(); peers != nil {
		for _, peer := range (*peers).Lenders() {
			before := len(wanted)
			answered := m.borrowFrom(ctx, *peers, peer, wanted)
			if len(wanted) < before {
				j.progressed, j.denied = time.Now(), time.Time{}
			} else if answered && before > 0 && j.denied.IsZero() {
				j.denied = time.Now()
			}
		}
	}
	if len(wanted) > 0 {
		return fmt.Errorf("%w, of which it lacks %d", errUnsupplied, len(wanted))
	}
	return nil
}

// borrowFrom takes from wanted all that one peer has, and reports whether that answered to the end.
func (m *Mender) borrowFrom(ctx context.Context, peers Peers, peer string, wanted map[claim.ID]ledger.Loss) bool {
	for ids := slices.SortedFunc(maps.Keys(wanted), claim.ID.Compare); len(ids) > 0; {
		asked := ids[:min(len(ids), AskedAtOnce)]
		blocks, err := peers.Borrow(ctx, peer, asked)
		if err != nil {
			return false
		}
		last := len(asked) - 1
		for _, block := range blocks {
			_, id, err := claim.DecodeInPlace(block.Payload)
			loss, isWanted := wanted[id]
			if err == nil && isWanted && m.config.Signed(block) {
				m.config.Log.Patch(loss.Record(claim.Block{Payload: slices.Clone(block.Payload), Signature: block.Signature}))
				delete(wanted, id)
				last, _ = slices.BinarySearchFunc(asked, id, claim.ID.Compare)
			}
		}
		ids = ids[min(last+1, len(asked)):]
	}
	return true
}
