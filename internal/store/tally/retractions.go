package tally

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// A retraction's key is its shelf and its signer, its finding, its own time if it is Timed, and its id. So the latest comes first.
// Its value is the enrolment that signed its parent, its seq and its At, and how far back the parent of a Timed one lies.
const retractionPrefixSize = 4 + 8

// A shelf is a sort of retractions.
type shelf uint32

const (
	byID   shelf = 0
	timed  shelf = 1 << 31
	naming shelf = 1 << 30 // those of the timed that may not be later than their parents, once more
)

func retractionPrefix(on shelf, signer uint32, finding uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(on)|signer), finding)
}

func signerInFinding(key, _ []byte) uint64 { return xxhash.Sum64(key[:retractionPrefixSize]) }

func inverted(id claim.ID) claim.ID {
	for i := range id {
		id[i] = ^id[i]
	}
	return id
}

// fileRetraction lets a reader of one claim find whether it is retracted, without going over its finding.
func (w *Writer) fileRetraction(id claim.ID, finding uint64, c *counting.Claim) {
	w.postShaking(finding, c)
	id = inverted(id)
	value := appendNumbers(nil, uint64(c.Target), c.Seq, c.At)
	if !c.Timed {
		w.retractions.Put(append(retractionPrefix(byID, c.Enrolment, finding), id[:]...), value)
		return
	}
	place := append(binary.BigEndian.AppendUint64(nil, ^c.OwnTime), id[:]...)
	value = appendNumbers(value, c.Seq-c.Parent)
	w.retractions.Put(append(retractionPrefix(timed, c.Enrolment, finding), place...), value)
	if c.OwnTime < c.Clock {
		w.retractions.Put(append(retractionPrefix(naming, c.Enrolment, finding), place...), value)
	}
}

// postShaking lets a reader of conclusions find whether any root may have been withdrawn since it last looked.
func (w *Writer) postShaking(finding uint64, c *counting.Claim) {
	w.post(listOfRetractions, 0, c.Seq, appendNumbers(nil, uint64(c.Enrolment), c.Seq-finding))
	w.retractedBelow = c.Seq + 1
}

// Bar is a retraction, and the clock or own time that a statement must pass to be clear of it. The zero value is none.
type Bar struct {
	ID   claim.ID
	Time uint64
}

// raise makes b the later of itself and another of its sort.
func (b *Bar) raise(other Bar) {
	if cmp.Or(cmp.Compare(other.Time, b.Time), other.ID.Compare(b.ID)) > 0 {
		*b = other
	}
}

// eachRetraction calls fn for an origin's retractions on a shelf of a finding. Each of its
// enrolments' come latest first, until fn returns false. It sets only what Honours needs of c, and the seqs.
func (ix *Index) eachRetraction(state *State, on shelf, origin string, finding uint64, fn func(b Bar, c *counting.Claim) bool) (err error) {
	for _, signer := range state.RetractorsOf(origin) {
		low, high := retractionPrefix(on, signer, finding), retractionPrefix(on, signer, finding+1)
		scanErr := ix.retractions.ScanGroup(signerInFinding(low, nil), low, high, func(key, value []byte) bool {
			var n [4]uint64
			_, err = readNumbers(value, n[:3+bit(on != byID)])
			b := Bar{inverted(claim.ID(key[len(key)-claim.IDSize:])), ^binary.BigEndian.Uint64(key[retractionPrefixSize:])}
			return err == nil && fn(b, &counting.Claim{Enrolment: signer, Target: uint32(n[0]), Seq: n[1], At: n[2], Parent: n[1] - n[3]})
		})
		if err = cmp.Or(err, scanErr); err != nil {
			break
		}
	}
	return err
}

// Bars is what an origin has retracted in a finding: whatever is below its latest retraction of each sort, and some parents.
type Bars struct {
	ByID, Timed Bar
	Named       map[uint64]Bar // by the parent's seq
}

// Any reports whether there is a retraction.
func (b *Bars) Any() bool { return b.ByID != Bar{} || b.Timed != Bar{} }

// Bars returns those of the retractions that are below a seq, and that a signer table honours.
func (ix *Index) Bars(state *State, signerTable *counting.SignerTable, origin string, finding, end uint64) (bars Bars, err error) {
	applied := func(c *counting.Claim) bool { return c.Seq < end && signerTable.Honours(c) }
	latest := func(on shelf, latest *Bar) error {
		return ix.eachRetraction(state, on, origin, finding, func(b Bar, c *counting.Claim) bool {
			if !applied(c) {
				return true
			}
			latest.raise(b)
			return false
		})
	}
	if err := cmp.Or(latest(byID, &bars.ByID), latest(timed, &bars.Timed)); err != nil || bars.Timed == (Bar{}) {
		return bars, err
	}
	bars.Named = map[uint64]Bar{}
	return bars, ix.eachRetraction(state, naming, origin, finding, func(b Bar, c *counting.Claim) bool {
		if applied(c) {
			b.raise(bars.Named[c.Parent])
			bars.Named[c.Parent] = b
		}
		return true
	})
}

// RetractionTimes returns the Times, from one on, of an origin's retractions in a finding, honoured or not.
func (ix *Index) RetractionTimes(state *State, origin string, finding, from uint64) (times []uint64, err error) {
	add := func(b Bar, _ *counting.Claim) bool {
		if b.Time >= from {
			times = append(times, b.Time)
		}
		return b.Time >= from
	}
	err = cmp.Or(ix.eachRetraction(state, byID, origin, finding, add), ix.eachRetraction(state, timed, origin, finding, add))
	return times, err
}

// Retraction is one of an observation or a derivation, or another claim of which MayAffectOthers is true.
type Retraction struct {
	Seq, Finding uint64
	Signer       uint32
}

// RetractionsFrom returns, in order, the retractions from a seq on: up to most below another, and then a lead of so many more.
// They are all those below end. Some may have been dropped.
func (ix *Index) RetractionsFrom(from, to uint64, most, lead int) (list []Retraction, end uint64, err error) {
	end = ix.Claims()
	if from >= ix.retractedBelow {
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
