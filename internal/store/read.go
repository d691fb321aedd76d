package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tallowreach.example/echomem/claim"
)

// Resolved is a claim with what it inherits and its count. A pending one has
// only what it says itself: no count, no finding and, if it is a relay, no source.
type Resolved struct {
	ID      claim.ID
	Block   claim.Block
	Pending bool
	Missing []claim.ID

	Kind    claim.Kind
	Agent   string
	Revoked bool // it was signed under a revoked enrolment
	At      uint64
	Parents []claim.ID
	Drop    claim.Drop // its own, not the chain's

	Source      claim.ID
	Hops        int // relays from Source to this claim, itself included
	AssertedBy  string
	ObservedAt  uint64
	DerivedFrom []claim.ID

	Subject, Verdict, Body string
	Evidence               []claim.Evidence
	Confidence             *uint16

	Count   int
	Finding claim.FindingID
}

// Claim returns a claim that is accepted or pending, or ErrNotFound. It reads at
// most two records, however deep the claim is.
//
// A pending claim has a missing parent, unless the disk is full: one that only waits for its turn to be released is accepted now.
func (s *Store) Claim(id claim.ID) (Resolved, error) {
	r, err := s.lookUp(id)
	if err != nil || !r.Pending || len(r.Missing) > 0 {
		return r, err
	}
	_, err = s.Ingest([]claim.Block{r.Block}, IngestOptions{Tag: Released{}})
	if err != nil && !errors.Is(err, ErrFull) {
		return Resolved{}, err
	}
	return s.lookUp(id)
}

func (s *Store) lookUp(id claim.ID) (r Resolved, err error) {
	err = s.read(func() error {
		seq, held, err := s.ix.seqOf(&id)
		if err != nil {
			return err
		}
		if !held {
			r, err = s.view().pending(&id)
			return err
		}
		if r, err = s.view().resolve(seq); err == nil && r.ID != id {
			return fmt.Errorf("%w: %v leads to %v", errInconsistent, id, r.ID)
		}
		return err
	})
	return r, err
}

// own returns what a claim says of itself.
func (v view) own(id claim.ID, block claim.Block, c *claim.Claim) Resolved {
	signer, _ := v.options.Signers.Signer(c.Enrolment)
	return Resolved{
		ID: id, Block: block, Kind: c.Kind, Agent: signer.Origin, At: c.At, Parents: c.Parents, Drop: c.Drop,
		Revoked: signer.RevokedAt != 0 && signer.RevokedAt <= v.asOf,
	}
}

func (v view) resolve(seq uint32) (Resolved, error) {
	h, err := v.load(seq)
	if err != nil {
		return Resolved{}, err
	}
	return v.resolveHeld(seq, &h)
}

func (v view) resolveHeld(seq uint32, h *held) (Resolved, error) {
	r, source := v.own(h.id, h.record.Block, &h.Claim), *h
	inherited, err := v.ix.inheritance(seq, &h.row)
	if err == nil && h.row.relay {
		source, err = v.load(inherited.source)
	}
	if err != nil {
		return Resolved{}, err
	}
	asserter, _ := v.options.Signers.Signer(source.Enrolment)
	r.Source, r.AssertedBy = source.id, asserter.Origin
	inherited.apply(&r, &source.Claim)
	r.Count, err = v.count(h.row.Origins)
	return r, err
}

func (v view) pending(id *claim.ID) (Resolved, error) {
	slot := v.pool.find(id)
	if slot == 0 {
		return Resolved{}, ErrNotFound
	}
	r, waits, err := v.resolvePooled(slot)
	if err == nil && (!waits || r.ID != *id) {
		return Resolved{}, ErrNotFound
	}
	return r, err
}

// resolvePooled reads a slot of the pool. waits is false if the block has since been accepted.
func (v view) resolvePooled(slot poolSlot) (r Resolved, waits bool, err error) {
	c, err := v.pooled(v.pool.log.Reader(), slot)
	if err != nil {
		return r, false, err
	}
	r = v.own(c.ID, c.block, &c.claim)
	r.Confidence = c.claim.Confidence
	if c.claim.Kind != claim.Relay {
		r.Source, r.AssertedBy = r.ID, r.Agent
		inheritance{}.apply(&r, &c.claim)
	}
	r.Pending, r.Finding = true, claim.FindingID{}
	r.Missing, err = v.placeAlone(c)
	return r, c.Status != Duplicate, err
}

// Has reports whether a claim is accepted.
func (s *Store) Has(id claim.ID) (held bool, err error) {
	err = s.read(func() (err error) { _, held, err = s.ix.seqOf(&id); return err })
	return held, err
}

func (v view) block(id *claim.ID) (block claim.Block, held bool, err error) {
	seq, held, err := v.ix.seqOf(id)
	if !held || err != nil {
		return block, false, err
	}
	record, _, err := v.record(seq)
	return record.Block, true, err
}

// readStep is how many claims a long read takes in one hold of the lock.
const readStep = 256

// Blocks returns the blocks of those ids that are accepted, in that order. It
// stops once it has maxBytes, and says how many of the ids it has been through.
func (s *Store) Blocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error) {
	v, bytes := view{Store: s, reader: s.log.Reader()}, 0
	err = s.readInSteps(context.Background(), func() (bool, error) {
		for range readStep {
			if consumed == len(ids) || bytes >= maxBytes {
				return true, nil
			}
			block, held, err := v.block(&ids[consumed])
			if err != nil {
				return false, err
			}
			if consumed++; held {
				block.Payload = slices.Clone(block.Payload) // or it would keep all that was read ahead in memory
				blocks, bytes = append(blocks, block), bytes+block.Size()
			}
		}
		return false, nil
	})
	return blocks, consumed, err
}

// IDs returns up to limit accepted ids above after, in order.
func (s *Store) IDs(after claim.ID, limit int) (ids []claim.ID, err error) {
	err = s.read(func() error {
		return s.ix.ScanIDs(after, func(id claim.ID) bool {
			if id != after && len(ids) < limit {
				ids = append(ids, id)
			}
			return len(ids) < limit
		})
	})
	return ids, err
}

// Export calls fn, outside the lock, for each claim accepted before the call, parents first.
func (s *Store) Export(ctx context.Context, fn func(claim.ID, claim.Block) error) error {
	return s.eachHeld(ctx, func(_ uint32, h *held) error { return fn(h.id, h.record.Block) })
}

func (s *Store) eachHeld(ctx context.Context, fn func(seq uint32, h *held) error) error {
	s.mu.RLock()
	v, end := s.view(), s.head.claims
	s.mu.RUnlock()
	var batch []held
	for seq := uint32(0); seq < end; {
		batch = batch[:0]
		err := s.readInSteps(ctx, func() (bool, error) {
			for next, bytes := seq, 0; next < end && len(batch) < readStep && bytes < admitBytes; next++ {
				h, err := v.load(next)
				if err != nil {
					return false, err
				}
				batch, bytes = append(batch, h), bytes+h.record.Size()
			}
			return true, nil
		})
		for i := 0; err == nil && i < len(batch); i, seq = i+1, seq+1 {
			err = fn(seq, &batch[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
