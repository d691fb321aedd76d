package query

import "tallowreach.example/echomem/internal/counting"

// RecordsMark is the first so many revocations and voids. Nodes get those in
// different orders, and records/ may be copied from another, so it has their stamp.
type RecordsMark struct{ Withdrawals, Stamp uint64 }

// RecordsMark returns the mark of so many withdrawals, if they are heeded here. An
// enrolment whose record is missing counts for nothing until it comes, so it is in the stamp too.
func (v *View) RecordsMark(withdrawals uint64) (m RecordsMark, ok bool) {
	stamp, ok := v.Signers.WithdrawalStamp(withdrawals)
	return RecordsMark{withdrawals, stamp + v.Tally.Unknown}, ok && withdrawals <= v.Census.Heeded()
}

// Heeding returns the census under the first so many withdrawals.
func (v *View) Heeding(m RecordsMark) *counting.Census {
	if m.Withdrawals == v.Census.Heeded() {
		return v.Census
	} else if v.past == nil {
		v.past = map[uint64]*counting.Census{}
	}
	if v.past[m.Withdrawals] == nil {
		v.past[m.Withdrawals] = new(v.Census.Heeding(m.Withdrawals))
	}
	return v.past[m.Withdrawals]
}
