package query

import "tallowreach.example/echomem/internal/counting"

// RecordsMark is the first so many revocations and voids. Nodes get those in
// different orders, and records/ may be copied from another, so it has their stamp.
type RecordsMark struct{ Withdrawals, Stamp uint64 }

// RecordsMark returns the mark of so many withdrawals, if they are applied here. An
// enrolment whose record is missing counts for nothing until it comes, so it is in the stamp too.
func (v *View) RecordsMark(withdrawals uint64) (m RecordsMark, ok bool) {
	stamp, ok := v.Signers.WithdrawalStamp(withdrawals)
	return RecordsMark{withdrawals, stamp + v.Tally.Unknown}, ok && withdrawals <= v.SignerTable.Applied()
}

// AsOf returns the signer table under the first so many withdrawals.
func (v *View) AsOf(m RecordsMark) *counting.SignerTable {
	if m.Withdrawals == v.SignerTable.Applied() {
		return v.SignerTable
	} else if v.past == nil {
		v.past = map[uint64]*counting.SignerTable{}
	}
	if v.past[m.Withdrawals] == nil {
		v.past[m.Withdrawals] = new(v.SignerTable.AsOf(m.Withdrawals))
	}
	return v.past[m.Withdrawals]
}

// hasRecordsOf reports whether a signer table is the present one or an earlier one, and not that of a dry run.
func (v *View) hasRecordsOf(signerTable *counting.SignerTable) bool {
	return signerTable == v.SignerTable || signerTable == v.past[signerTable.Applied()]
}
