package load

import (
	"net/http"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestGoneIsAFaultOnlyWithoutAHorizon(t *testing.T) {
	for expiring, want := range map[bool]int{false: 1, true: 0} {
		r := new(run)
		r.judgeGone(Agreement{expiring: expiring})
		r.failure(new(member), &client.Problem{Status: http.StatusGone})
		r.judgeGone(Agreement{expiring: expiring})
		if r.faults.n != want {
			t.Errorf("with a horizon: %t; %d faults, want %d", expiring, r.faults.n, want)
		}
	}
}
