package api

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/api/limit"
)

func TestAPassedPublishSpendsItsOwnNodesAllowanceAlone(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.standIn.Allowances = limit.NewAllowances(1, 1)
		l.passer.allowances = limit.NewAllowances(1, 100_000)
		for range 2 {
			wantVia(t, l.own.batch(sightings(1, 60_000)), http.StatusOK, "stand-in")
		}
		wantProblem(t, l.own.post(sighting("one more")), http.StatusTooManyRequests, "")
		if l.guest.StandIn() != "stand-in" {
			t.Error("it has blamed its stand-in")
		}
	})
}

func TestABatchOfUnknownLengthIsPassedOnlyIfItIsShort(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		for claims, via := range map[int]string{3: "stand-in", 300: ""} {
			body := struct{ io.Reader }{strings.NewReader(batchRequestOf(sightings(claims, 60_000)))}
			reply := l.own.do(t.Context(), http.MethodPost, PublishPath+"/batch", body)
			if wantVia(t, reply, http.StatusOK, via); strings.Count(reply.text, `"stored"`) != claims {
				t.Errorf("not all of %d are stored", claims)
			}
		}
	})
}
