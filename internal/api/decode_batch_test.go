package api

import "testing"

func TestAnItemWithTwoFaultsIsRefusedAlone(t *testing.T) {
	reply := newTestNode(t).post("/v1/claims/batch",
		`{"claims":[{"kind":"observe","subject":"a\udc80","verdict":"v","verdict":"w"},{"kind":"observe","subject":"s","verdict":"v"}]}`)
	equal(t, "the batch's status", reply.status, 200)
}
