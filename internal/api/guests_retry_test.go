package api

import (
	"bytes"
	"context"
	"math"
	"net"
	"net/http"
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
