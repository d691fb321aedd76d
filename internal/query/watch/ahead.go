package watch

import (
	"slices"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// laterRecords is some that came together, and that a watch has yet to pass.
type laterRecords struct {
	tally.Arrival
	before, after query.RecordsMark
	touched       tally.Falling // nil if they may change any finding
	listable      bool          // touched is yet to be worked out
}

func (r laterRecords) mayChange(finding uint64) (may bool) {
	return r.touched == nil || r.touched(finding, func(first uint64) bool { may = first == finding; return false }) != nil || may
}

// touchFew reports whether TouchedBetween has all that records can make news of. A void or a revocation changes
// the count only near its own agents' claims, but cited wherever those are cited.
func (w *Watch) touchFew() bool { return w.query.MinCited == 0 }

// noteLaterRecords brings ahead up to date. Without it a watch that is behind would evaluate each finding again for every record, and fall further behind.
func (w *Watch) noteLaterRecords(v *query.View) (err error) {
	known := w.at.records.Withdrawals
	w.ahead = slices.DeleteFunc(w.ahead, func(r laterRecords) bool { return r.Withdrawals <= known || r.Withdrawals > v.SignerTable.Applied() })
	if len(w.ahead) > 0 {
		known = w.ahead[len(w.ahead)-1].Withdrawals
	}
	for known != v.SignerTable.Applied() {
		var next laterRecords
		next.Arrival, _ = recordsAfter(v, known)
		next.before, _ = v.RecordsMark(known)
		next.after, _ = v.RecordsMark(next.Withdrawals)
		next.listable = w.touchFew()
		w.ahead, known = append(w.ahead, next), next.Withdrawals
	}
	for i := 0; i < len(w.ahead) && err == nil; i++ {
		if r := &w.ahead[i]; r.listable && !w.overdue() {
			r.touched, err = v.TouchedBetween(r.before, r.after, r.Claims)
			r.listable = false
		}
	}
	return err
}
