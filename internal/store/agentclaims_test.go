package store

import (
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAnAgentWithTwoKeysIsListedInOrderOfAcceptance(t *testing.T) {
	w := newWorld(t, 1, 1)
	var got, want []claim.ID
	for i := range 2500 {
		want = append(want, w.make(pick(w.rng, w.enrolments...), claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint(i), Verdict: "v"}).id)
	}
	s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	ingest(t, s, w.claims...)
	for q, more := (ClaimQuery{Agent: w.enrolments[0].Origin, Limit: 1000}), true; more; more = q.After != "" {
		page, next, err := s.Claims(t.Context(), q)
		must(t, err)
		for _, c := range page {
			got = append(got, c.ID)
		}
		q.After = next
	}
	w.equal("they are in that order", slices.Equal(got, want), true)
}
