package query

import (
	"cmp"
	"context"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// SurveyMark names the snapshot of a Survey.
type SurveyMark struct {
	Claims, Dropped uint64
	index           uint32
	records         RecordsMark
}

// Mark returns the survey's own.
func (s *Survey) Mark() SurveyMark {
	records, _ := s.v.RecordsMark(s.v.SignerTable.Applied()) // if it is not known, EachChanged says so
	return SurveyMark{s.v.Head.Claims, s.v.Dropped, s.v.Index.Name(), records}
}

// EachChanged calls fn, perhaps several times, for each finding that an earlier snapshot had, and in which other claims
// may stand now. It cannot tell, and returns false, after a drop or a rebuild, or while an enrolment's record is missing.
func (s *Survey) EachChanged(ctx context.Context, since SurveyMark, fn func(finding uint64)) (known bool, err error) {
	v, now := s.v, s.Mark()
	records, ok := v.RecordsMark(since.records.Withdrawals)
	if !ok || v.Tally.Unknown > 0 || since.Claims > now.Claims || since != (SurveyMark{since.Claims, now.Dropped, now.index, records}) {
		return false, nil
	}
	defer func(was context.Context) { v.Ctx = was }(v.Ctx)
	unpaced, stop := context.WithCancel(ctx) // the view asks it under locks that readers need, where it must not rest
	defer stop()
	v.Ctx = unpaced
	each := func(findings []uint64, err error) error {
		for _, finding := range findings {
			fn(finding)
		}
		return cmp.Or(err, ctx.Err())
	}
	if records != now.records {
		touched, _, err := v.touchedBy(v.AsOf(records), v.SignerTable, since.Claims)
		if err := each(touched, err); err != nil {
			return false, err
		}
	}
	listErr := s.EachRow(since.Claims, now.Claims, func(r *tally.Row) bool {
		if r.Finding < since.Claims && r.Role != counting.Bystander { // no earlier conclusion rests on a later finding
			fn(r.Finding)
			if r.MayAffectOthers() {
				err = each(s.AffectedBy(r))
			}
		}
		if r.Seq%ReadStep == 0 {
			err = cmp.Or(err, ctx.Err())
		}
		return err == nil
	})
	return true, cmp.Or(err, listErr)
}
