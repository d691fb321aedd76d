package watch

import (
	"slices"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// laterRecords is some that came together, and that a watch has yet to pass.
type laterRecords struct {
	tally.Arrival
	before  query.RecordsMark
	touched tally.Falling // nil if they may change any finding
}

func (r laterRecords) mayChange(finding uint64) (may bool) {
	return r.touched == nil || r.touched(finding, func(first uint64) bool { may = first == finding; return false }) != nil || may
}

// touchFew reports whether TouchedBetween has all that the records between two marks can make news of. A void or a revocation changes
// the count only near its own agents' claims, but cited wherever those are cited. New rules may change any.
func (w *Watch) touchFew(v *query.View, before, after query.RecordsMark) bool {
	return w.query.MinCited == 0 && v.AsOf(before).FormerRules() == v.AsOf(after).FormerRules()
}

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
		if after, _ := v.RecordsMark(next.Withdrawals); w.touchFew(v, next.before, after) {
			if next.touched, err = v.TouchedBetween(next.before, after, next.Claims); err != nil {
				return err
			}
		}
		w.ahead, known = append(w.ahead, next), next.Withdrawals
	}
	return nil
}
