package query

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/ledger"
)

// WithOtherMethod returns an origin's first claim in a finding that has an observation's key as a name, names another method, and
// passes a test. It compares at most MostCompared, and none that is revoked.
func (q *Queries) WithOtherMethod(origin string, id claim.FindingID, observation *claim.Claim, like func(*ledger.Held) bool) (held ledger.Held, found bool, err error) {
	err = q.Read(context.Background(), func(v *View) error {
		finding, known, err := v.Index.Find(&id)
		if !known || err != nil {
			return err
		}
		s, err := v.Latest(finding)
		if err != nil || s.Dead {
			return err
		}
		if used, err := v.Index.MayHaveRun(finding, &s.Head, &s.Step, observation.Run); !used || err != nil {
			return err
		}
		bearers, err := v.bearersOf(finding, observation.Key)
		method := counting.MethodOf(claim.NormalVerdict(observation.Method))
		for i, left := 0, MostCompared; i < len(bearers) && bearers[i].Seq < v.Head.Claims && left > 0 && !found && err == nil; i++ {
			c := &bearers[i]
			if c.Method != 0 && c.Method != method && v.SignerTable.Name(c.Enrolment) == origin && !v.SignerTable.Revoked(c.Enrolment) {
				held, err = v.Load(c.Seq)
				found, left = err == nil && like(&held), left-1
			}
		}
		return err
	})
	return held, found, err
}
