package tally

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
)

// A retraction's key is its signer, its finding, and its id, highest first.
const retractionPrefixSize = 4 + 8

func retractionPrefix(key []byte, signer uint32, finding uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, signer), finding)
}

func signerInFinding(key, _ []byte) uint64 { return xxhash.Sum64(key[:retractionPrefixSize]) }

func inverted(id claim.ID) claim.ID {
	for i := range id {
		id[i] = ^id[i]
	}
	return id
}

// fileRetraction lets a reader of one claim find whether it is retracted, without going
// over its finding, and a reader of conclusions whether any root has been since it last looked.
func (w *Writer) fileRetraction(id claim.ID, finding uint64, c *standing.Claim) {
	id = inverted(id)
	w.retractions.Put(append(retractionPrefix(nil, c.Enrolment, finding), id[:]...), appendNumbers(nil, uint64(c.Target), c.Seq, c.At))
	w.post(listOfRetractions, 0, c.Seq, appendNumbers(nil, uint64(c.Enrolment), c.Seq-finding))
	w.retractedBelow = c.Seq + 1
}

// LatestRetraction returns the highest id among an origin's retractions in a finding that are below
// a seq, and that a census honours, or the zero id. The origin's claims below it are withdrawn.
func (ix *Index) LatestRetraction(state *State, census *standing.Census, origin string, finding, end uint64) (latest claim.ID, err error) {
	for _, signer := range state.retractorsOf(origin) {
		low, high := retractionPrefix(nil, signer, finding), retractionPrefix(nil, signer, finding+1)
		scanErr := ix.retractions.ScanGroup(signerInFinding(low, nil), low, high, func(key, value []byte) bool {
			var n [3]uint64
			if _, err = readNumbers(value, n[:]); err != nil {
				return false
			} else if n[1] >= end || !census.Honours(&standing.Claim{Enrolment: signer, Target: uint32(n[0]), At: n[2]}) {
				return true
			}
			if id := inverted(claim.ID(key[retractionPrefixSize:])); id.Compare(latest) > 0 {
				latest = id
			}
			return false
		})
		if err = cmp.Or(err, scanErr); err != nil {
			break
		}
	}
	return latest, err
}

// RetractionClocks returns the clocks, from one on, of an origin's retractions in a finding, honoured or not.
func (ix *Index) RetractionClocks(state *State, origin string, finding, from uint64) (clocks []uint64, err error) {
	for _, signer := range state.retractorsOf(origin) {
		low, high := retractionPrefix(nil, signer, finding), retractionPrefix(nil, signer, finding+1)
		if err := ix.retractions.ScanGroup(signerInFinding(low, nil), low, high, func(key, _ []byte) bool {
			clock := inverted(claim.ID(key[retractionPrefixSize:])).Clock()
			if clock >= from {
				clocks = append(clocks, clock)
			}
			return clock >= from
		}); err != nil {
			return nil, err
		}
	}
	return clocks, nil
}

// Retraction is one of an observation or a derivation.
type Retraction struct {
	Seq, Finding uint64
	Signer       uint32
}

// RetractionsFrom returns, in order, the retractions from a seq on: up to most below another, and then a lead of so many more.
// They are all those below end. Some may have been dropped.
func (ix *Index) RetractionsFrom(from, to uint64, most, lead int) (list []Retraction, end uint64, err error) {
	if end = ix.Claims(); from >= ix.retractedBelow {
		return nil, end, nil
	}
	listErr := ix.eachPosting(listOfRetractions, 0, from, func(seq uint64, value []byte) bool {
		if lead -= int(bit(seq >= to)); lead < 0 || seq < to && len(list) == most {
			end = seq
			return false
		}
		var n [2]uint64
		_, err = readNumbers(value, n[:])
		list = append(list, Retraction{seq, seq - n[1], uint32(n[0])})
		return err == nil
	})
	if err = cmp.Or(err, listErr); err != nil {
		return nil, 0, err
	}
	return list, end, nil
}
