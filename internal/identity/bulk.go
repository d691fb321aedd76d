package identity

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim/sig"
)

// bulkSize is how many records' signatures are checked together.
const bulkSize = 256

// checkInBulk returns, in their places, the authority's new records that it has found sound, on all cores.
// It gives up at the first fault, and leaves nil for each record that is still to be checked alone.
func (r *Registry) checkInBulk(view *View, records [][]byte) []*record {
	sound := make([]*record, len(records))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start+bulkSize <= len(records) && ctx.Err() == nil; start += bulkSize {
		group.Go(func() error {
			var decoded [bulkSize]*record
			var messages [][]byte
			var signatures []sig.Signature
			for i, encoded := range records[start:][:bulkSize] {
				if view.byID[idOf(encoded)] != nil {
					continue
				}
				candidate, err := decodeRecord(encoded)
				if err == nil {
					err = candidate.checkContent(r.lab)
				}
				if err != nil {
					return err
				}
				if candidate.Kind != address {
					decoded[i] = candidate
					messages, signatures = append(messages, signedMessage(candidate.payload())), append(signatures, candidate.signature())
				}
			}
			if !r.authority.VerifyAll(messages, signatures) {
				return ErrBadRecord
			}
			copy(sound[start:], decoded[:])
			return nil
		})
	}
	_ = group.Wait() // whoever checks the rest says what is wrong
	return sound
}
