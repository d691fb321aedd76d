package identity

import "encoding/binary"

// Issued returns how many of the records the authority has signed. That never falls.
func (v *View) Issued() int { return len(v.records) - len(v.addresses) }

// IssuedUpTo sums up those that it had signed by a time, and at most so many in their order of arrival: when the newest was,
// their number, and the sum of their ids.
func (v *View) IssuedUpTo(issued uint64, most int) (newest uint64, count int, sum uint64) {
	for _, r := range v.records {
		if r.Kind != address && r.Issued <= issued && count < most {
			newest, count, sum = max(newest, r.Issued), count+1, sum+binary.BigEndian.Uint64(r.id[:])
		}
	}
	return newest, count, sum
}
