package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
)

// show has the guest's agent read a finding that only the stand-in has. It returns an observation whose only evidence is that finding's id.
func (l *guestLab) show() (echo string) {
	id := l.standIn.post(sighting("crash")).json["finding"]
	l.standIn.publish(onParent("retract", l.standIn.get("/v1/ids").json["ids"].([]any)[0].(string))) // so that it has no count to confirm
	wantVia(l.t, l.own.get(fmt.Sprint("/v1/findings/", id)), http.StatusOK, "stand-in")
	time.Sleep(time.Second)
	return fmt.Sprintf(`{"kind":"observe","subject":"crash","verdict":"real","evidence":[{"sha256":%q}]}`, id)
}

func TestAPublishWaitsForANewStandInToCatchUp(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.second.mesh.status.Store(&mesh.Status{Ready: true, Roster: 3, SyncedAt: time.Now().Add(-time.Second)})
		l.show()
		l.standIn.dead.Store(true)
		if reply := l.own.post(sighting("other")); reply.header.Get(client.ViaHeader) != "" {
			t.Errorf("a peer that is behind has answered %s", reply.text)
		}
	})
}

func TestWhoeverTakesOverFromADeadPeerDoubtsAnEchoForAMinute(t *testing.T) {
	for _, via := range []string{"second", ""} {
		inGuestLab(t, func(t *testing.T, l *guestLab) {
			echo := l.show()
			l.standIn.dead.Store(true)
			l.own.mesh.catchingUp.Store(via != "")
			wantVia(t, l.own.post(echo), http.StatusServiceUnavailable, via)
			wantVia(t, l.own.post(sighting("other")), http.StatusCreated, via)
			time.Sleep(time.Minute)
			wantVia(t, l.own.post(echo), http.StatusCreated, via)
		})
	}
}

// Tools take only passed answers from a node that is refilling, and a ready one gives none.
func TestAReadyNodeIsNotRefillingThoughItsStandInHasDied(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.show()
		l.standIn.dead.Store(true)
		for _, catchingUp := range []bool{true, false} {
			l.own.mesh.catchingUp.Store(catchingUp)
			if status := l.own.get("/v1/status"); status.status != http.StatusOK || (status.json["refilling_since"] != nil) != catchingUp {
				t.Errorf("catching up: %t, its status is %s", catchingUp, status.text)
			}
		}
	})
}

func TestAPassedClaimWhoseParentIsAwayHoldsUpCallsOnlyOnce(t *testing.T) {
	for _, via := range []string{"second", ""} {
		inGuestLab(t, func(t *testing.T, l *guestLab) {
			relay := l.own.publish(onParent("relay", l.standIn.publish(sighting("crash"))))
			l.standIn.dead.Store(true)
			l.own.mesh.catchingUp.Store(via != "")
			l.own.get("/v1/findings")
			reply := l.own.get("/v1/claims/" + relay)
			if wantVia(t, reply, http.StatusAccepted, via); reply.json["status"] != "pending" {
				t.Errorf("the relay is %s", reply.text)
			}
		})
	}
}

func TestCallsThatAreNeverPassedSeeAPassedClaimAtATakeover(t *testing.T) {
	for _, path := range []string{"/v1/findings/%s/standing?min_count=1", "/v1/findings/%s/attestation", "/v1/ids%.0s", "/v1/blocks%.0s"} {
		inGuestLab(t, func(t *testing.T, l *guestLab) {
			finding := l.own.post(sighting("crash")).json["finding"]
			l.own.mesh.catchingUp.Store(false)
			if reply := l.own.get(fmt.Sprintf(path, finding)); l.own.Store.Stats().Claims != 1 {
				t.Errorf("%s was answered without it: %s", path, reply.text)
			}
		})
	}
}

func TestAVoidOnANodeThatMayLackItsAgentsClaimsHasADoubt(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		doubts := func() bool {
			reply := l.own.get("/v1/preview/void?stale=true&agent=of-guest&since=1999-01-01T00:00:00Z&until=2001-01-01T00:00:00Z")
			wantVia(t, reply, http.StatusOK, "")
			time.Sleep(time.Minute / 2)
			return strings.Contains(reply.text, "may lack")
		}
		if doubts() {
			t.Error("a sound disk is doubted")
		}
		if l.own.mesh.status.Store(&mesh.Status{Doubted: true}); !doubts() {
			t.Error("a disk that is filling is not")
		}
		l.own.mesh.status.Store(nil)
		if l.own.publish(sighting("passed")); !doubts() {
			t.Error("nor is one whose claims are on a peer")
		}
	})
}

func TestAPassedClaimIsJudgedByAParentThatComesLate(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		for _, kind := range []string{"retract", "relay"} {
			parent := l.second.publish(sighting(kind))
			if kind == "relay" {
				parent = l.second.publish(onParent("retract", parent))
			}
			time.AfterFunc(time.Second, func() {
				l.standIn.do(t.Context(), http.MethodPost, "/v1/blocks", strings.NewReader(l.second.get("/v1/blocks").text))
			})
			wantVia(t, l.own.post(onParent(kind, parent)), http.StatusUnprocessableEntity, "stand-in")
		}
	})
}

// Under a policy, a node that is cut off cannot tell what the lab has dropped.
func TestAGuestThatIsCutOffShowsABackdatedClaimThatItHasPassed(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.own.Collector.SetBounds(0, uint64(time.Now().Add(-time.Hour).UnixMicro()))
		id := l.own.publish(sighting("crash", "at", time.Now().Add(-48*time.Hour).Format(time.RFC3339)))
		l.standIn.dead.Store(true)
		l.second.dead.Store(true)
		wantVia(t, l.own.get("/v1/claims/"+id+"?stale=true"), http.StatusOK, "")
	})
}
