package api

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh"
)

func stamp(t time.Time) string { return t.Format(time.RFC3339Nano) }

func TestARetryAtHomeOfAPassedRequestUndoesNoRetraction(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.guest.End()
		earlier := l.own.publish(sighting("crash"))
		l.guest.Begin(true)
		time.Sleep(time.Second)
		request := sighting("crash", "body", "again", "default_at", stamp(time.Now()))
		wantVia(t, l.own.post(request), http.StatusCreated, "stand-in")
		l.standIn.dead.Store(true)
		l.second.dead.Store(true)
		time.Sleep(2 * time.Minute)
		l.own.publish(onParent("retract", earlier))
		wantVia(t, l.own.post(request), http.StatusServiceUnavailable, "")
		wantVia(t, l.own.post(sighting("crash", "default_at", stamp(time.Now().Add(-time.Second)))), http.StatusCreated, "")

		// At full coverage it would have any earlier attempt.
		l.own.mesh.status.Store(&mesh.Status{Ready: true, Connected: 3, Roster: 3, SyncedAt: time.Now()})
		wantVia(t, l.own.post(request), http.StatusCreated, "")
	})
}

func TestNoRetryUndoesARetractionWhoeverTakesOverAndHoweverFastItsAgentsClock(t *testing.T) {
	for _, via := range []string{"second", ""} {
		for _, ahead := range []time.Duration{0, 9 * time.Minute} {
			inGuestLab(t, func(t *testing.T, l *guestLab) {
				l.guest.End()
				earlier := l.own.publish(sighting("crash"))
				l.second.do(t.Context(), http.MethodPost, "/v1/blocks", strings.NewReader(l.own.get("/v1/blocks?stale=true").text))
				l.guest.Begin(true)
				time.Sleep(time.Second)
				request := sighting("crash", "body", "again", "default_at", stamp(time.Now().Add(ahead)))
				wantVia(t, l.own.post(request), http.StatusCreated, "stand-in")
				l.standIn.dead.Store(true)
				l.second.dead.Store(via == "")
				time.Sleep(2 * time.Minute)
				now := time.Now().Add(ahead)
				l.own.publish(fmt.Sprintf(`{"kind":"retract","parents":[%q],"default_at":%q}`, earlier, stamp(now)))
				wantVia(t, l.own.post(request), http.StatusServiceUnavailable, via)
				wantVia(t, l.own.post(sighting("crash", "default_at", stamp(now.Add(-time.Second)))), http.StatusCreated, via)
			})
		}
	}
}

func TestANodeThatRestartsAllowsForAPassedRequestOfAFastAgent(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.guest.End()
		now := time.Now().Add(9 * time.Minute)
		l.own.publish(fmt.Sprintf(`{"kind":"retract","parents":[%q],"default_at":%q}`, l.own.publish(sighting("crash")), stamp(now)))
		equal(t, "noting it", l.own.Store.Manifest().Update(func(r *manifest.Record) { r.PassedUntil = time.Now().UnixMicro() }), nil)
		request := sighting("crash", "body", "again", "default_at", stamp(now.Add(-time.Second)))
		wantVia(t, l.own.post(request), http.StatusServiceUnavailable, "")
		l.own.mesh.status.Store(&mesh.Status{Ready: true, Connected: 3, Roster: 3, SyncedAt: time.Now().Add(time.Second)})
		wantVia(t, l.own.post(request), http.StatusCreated, "")
	})
}

func TestAPassedRetryKeepsTheDateThatItsOwnNodeCorrected(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		const fast = 5 * time.Minute
		request := sighting("crash", "default_at", stamp(time.Now()))
		l.guest.End()
		l.own.mesh.clockAhead.Store(int64(fast))
		first := l.own.publish(request)
		l.own.mesh.clockAhead.Store(0)
		l.standIn.do(t.Context(), http.MethodPost, "/v1/blocks", strings.NewReader(l.own.get("/v1/blocks?stale=true").text))
		l.guest.Begin(true)
		retry := l.own.post(request)
		if wantVia(t, retry, http.StatusCreated, "stand-in"); retry.json["id"] != first {
			t.Errorf("the first attempt is %s, and the retry %s", first, retry.json["id"])
		}
	})
}

// lossyConn loses the frames that have signatures, while it is told to.
type lossyConn struct {
	net.Conn
	loses *atomic.Bool
}

func (c lossyConn) Write(p []byte) (int, error) {
	if c.loses.Load() && bytes.HasPrefix(p[4:], []byte("[")) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestARetryFindsAnAttemptWhoseCallerLeftAsItWasSigned(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		var loses atomic.Bool
		l.line = func(conn net.Conn) net.Conn { return lossyConn{conn, &loses} }
		earlier := l.own.publish(sighting("crash"))
		time.Sleep(time.Second)
		request := sighting("crash", "body", "again", "default_at", stamp(time.Now()))
		loses.Store(true)
		hasty, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		l.own.do(hasty, http.MethodPost, PublishPath, strings.NewReader(request))
		loses.Store(false)
		time.Sleep(time.Second)
		l.own.publish(onParent("retract", earlier))
		wantVia(t, l.own.post(request), http.StatusCreated, "stand-in")
		l.own.mesh.catchingUp.Store(false)
		if ids := l.own.get("/v1/ids").json["ids"].([]any); len(ids) != 3 {
			t.Errorf("three requests have made %v", ids)
		}
	})
}

func TestANodeThatRestartsRemembersThatItHasPassedCalls(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.guest.End()
		request := sighting("crash", "body", "again", "default_at", stamp(time.Now().Add(-time.Minute)))
		l.own.publish(onParent("retract", l.own.publish(sighting("crash"))))
		equal(t, "noting it", l.own.Store.Manifest().Update(func(r *manifest.Record) { r.PassedUntil = math.MaxInt64 }), nil)
		wantVia(t, l.own.post(request), http.StatusServiceUnavailable, "")
	})
}

// Invariant: whatever fails meanwhile, a passed request and all its retries come to what the request would have on a ready node.
func TestPassedPublishesEqualDirectOnes(t *testing.T) {
	for seed := range uint64(20) {
		inGuestLab(t, func(t *testing.T, l *guestLab) {
			rng, loses := rand.New(rand.NewPCG(seed, 0)), new(atomic.Bool)
			l.line = func(conn net.Conn) net.Conn { return lossyConn{conn, loses} }
			twin := l.open(Config{Node: "guest"}, map[string]string{"guest": l.own.token})
			requests, ids := []string{sighting("crash", "default_at", stamp(time.Now()))}, []string{}
			dies, ready := rng.IntN(20), 10+rng.IntN(20)
			for step := range 20 {
				l.standIn.dead.Store(step >= dies)
				l.own.mesh.catchingUp.Store(step < ready)
				request := requests[len(requests)-1]
				want := twin.post(request)
				if id, taken := want.json["id"].(string); taken {
					ids = append(ids, id)
				}
				loses.Store(rng.IntN(3) == 0)
				hasty, cancel := context.WithCancel(t.Context())
				time.AfterFunc(time.Second/2, cancel)
				got := l.own.do(hasty, http.MethodPost, PublishPath, strings.NewReader(request))
				if got.status != http.StatusServiceUnavailable && (got.status != want.status || got.json["id"] != want.json["id"]) {
					t.Fatalf("seed %d: %s got %s, and directly %s", seed, request, got.text, want.text)
				}
				loses.Store(false)
				time.Sleep(time.Second)
				retry := requests[rng.IntN(len(requests))]
				if got, want := l.own.post(retry), twin.post(retry); got.status != want.status || got.json["id"] != want.json["id"] {
					t.Fatalf("seed %d: a retry of %s got %s, and directly %s", seed, retry, got.text, want.text)
				}
				next := sighting("crash", "body", fmt.Sprint(step))
				if kind := []string{"", "relay", "retract"}[rng.IntN(3)]; kind != "" {
					next = onParent(kind, ids[rng.IntN(len(ids))])
				}
				requests = append(requests, fmt.Sprintf(`%s,"default_at":%q}`, strings.TrimSuffix(next, "}"), stamp(time.Now())))
			}
			l.own.mesh.catchingUp.Store(false)
			if got, want := l.own.get("/v1/ids").json["ids"], twin.get("/v1/ids").json["ids"]; !reflect.DeepEqual(got, want) {
				t.Errorf("seed %d: it holds %v, and its twin %v", seed, got, want)
			}
		})
	}
}
