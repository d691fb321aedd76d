package tally

import (
	"encoding/binary"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
)

// A retraction's key is its signer, its finding, and its id, highest first.
const retractionPrefixSize = 4 + 8

func retractionPrefix(key []byte, signer uint32, finding uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, signer), finding)
}

func inverted(id claim.ID) claim.ID {
	for i := range id {
		id[i] = ^id[i]
	}
	return id
}

// fileRetraction lets a reader of one claim find whether it is retracted, without going over its finding.
func (w *Writer) fileRetraction(id claim.ID, finding uint64, c *standing.Claim) {
	id = inverted(id)
	w.retractions.Put(append(retractionPrefix(nil, c.Enrolment, finding), id[:]...), binary.BigEndian.AppendUint32(nil, c.Target))
}

// LatestRetraction returns the highest id among an origin's retractions in a
// finding that withdraw anything, or the zero id. The origin's claims below it are withdrawn.
func (ix *Index) LatestRetraction(state *State, origin string, finding uint64) (latest claim.ID, err error) {
	for _, signer := range state.retractorsOf(origin) {
		low, high := retractionPrefix(nil, signer, finding), retractionPrefix(nil, signer, finding+1)
		err = ix.retractions.Scan(low, high, func(key, target []byte) bool {
			if !state.Census.Honours(signer, binary.BigEndian.Uint32(target)) {
				return true
			}
			if id := inverted(claim.ID(key[retractionPrefixSize:])); id.Compare(latest) > 0 {
				latest = id
			}
			return false
		})
		if err != nil {
			break
		}
	}
	return latest, err
}

// EachRetraction calls fn with the id of each retraction of an observation or a derivation, in no order.
func (ix *Index) EachRetraction(fn func(claim.ID)) error {
	return ix.retractions.Scan(nil, nil, func(key, _ []byte) bool {
		fn(inverted(claim.ID(key[retractionPrefixSize:])))
		return true
	})
}
