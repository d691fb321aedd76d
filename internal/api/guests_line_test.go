package api

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/internal/api/limit"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/mesh"
)

func TestAPassedBatchMayHaveAReplyOfAnyLength(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		source := l.standIn.publish(sightings(1, 60_000)[0])
		reply := l.own.batch(slices.Repeat([]string{onParent("relay", source)}, 600))
		wantVia(t, reply, http.StatusOK, "stand-in")
		if results, _ := reply.json["results"].([]any); len(results) != 600 || len(reply.text) < guest.MaxReply {
			t.Errorf("it has %d results, in %d bytes", len(results), len(reply.text))
		}
	})
}

// narrowLine relays a connection at so many bytes a second each way. Like a socket, it takes 2 MiB before its sender has to wait.
func narrowLine(perSecond int) func(net.Conn) net.Conn {
	const packet, buffered = 8 << 10, 2 << 20
	relay := func(from, to net.Conn) {
		queue := make(chan []byte, buffered/packet)
		go func() {
			for p := range queue {
				time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(perSecond))
				_, _ = to.Write(p)
			}
			_ = to.Close()
		}()
		for {
			p := make([]byte, packet)
			n, err := from.Read(p)
			if err != nil {
				close(queue)
				return
			}
			queue <- p[:n]
		}
	}
	return func(far net.Conn) net.Conn {
		near, middle := net.Pipe()
		go relay(far, middle)
		go relay(middle, far)
		return near
	}
}

func TestANarrowLineIsNoDeadPeerAndNoWrongClock(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.line = narrowLine(200_000)
		wantVia(t, l.own.batch(sightings(20, 50_000)), http.StatusOK, "stand-in")
	})
}

func TestBothNodesPayForAPassedReplyWhileItIsOnTheLine(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.line, l.second = narrowLine(500_000), l.standIn
		l.standIn.batch(sightings(100, 60_000))
		var reading sync.WaitGroup
		reading.Go(func() {
			if reply := l.own.get("/v1/claims"); reply.status != http.StatusOK || strings.Count(reply.text, "x") < 3<<20 {
				t.Errorf("got %d, with %d bytes", reply.status, len(reply.text))
			}
		})
		inUse := func() (int64, int64) { return l.standIn.limits.replies.InUse(), l.passer.limits.replies.InUse() }
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if sender, receiver := inUse(); sender < 3<<20 || receiver < 1<<19 {
			t.Errorf("the stand-in pays for %d bytes, and the guest for %d", sender, receiver)
		}
		reading.Wait()
		if sender, receiver := inUse(); sender+receiver != 0 {
			t.Errorf("afterwards they pay for %d and %d", sender, receiver)
		}
	})
}

func TestAGuestWaitsForALinkToABusyStandIn(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.standIn.limits.guests = limit.NewBudget("guests", 8, 10, 10)
		l.standIn.mesh.onConfirm.Store(new(func(context.Context) { time.Sleep(time.Second) }))
		var calls sync.WaitGroup
		for _, request := range sightings(40, 1) {
			calls.Go(func() { wantVia(t, l.own.batch([]string{request}), http.StatusOK, "stand-in") })
		}
		calls.Wait()
	})
}

func TestAGuestLeavesAStandInThatMissesADeadline(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.standIn.mesh.onConfirm.Store(new(func(context.Context) { <-t.Context().Done() }))
		wantVia(t, l.own.post(sighting("first")), http.StatusServiceUnavailable, "")
		wantVia(t, l.own.post(sighting("next")), http.StatusCreated, "second")
	})
}

func TestAnAnswerThatLapsesWhileItIsConfirmedIsReadAgain(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		l.standIn.publish(sighting("crash"))
		l.standIn.mesh.status.Store(&mesh.Status{Ready: true, Roster: 3, SyncedAt: time.Now().Add(-3 * time.Second)})
		l.second.mesh.status.Store(&mesh.Status{Ready: true, Roster: 3})
		time.AfterFunc(3*time.Second, func() {
			l.standIn.mesh.status.Store(nil)
			l.second.do(t.Context(), http.MethodPost, "/v1/blocks", strings.NewReader(l.standIn.get("/v1/blocks").text))
		})
		reply := l.own.get("/v1/findings")
		wantVia(t, reply, http.StatusOK, "stand-in")
		if age := time.Since(must(time.Parse(time.RFC3339, reply.json["synced_at"].(string)))); age > 5*time.Second {
			t.Errorf("its coverage is %v old", age)
		}
	})
}

// A stand-in that lies could otherwise show a count that no honest node has.
func TestASecondPeerConfirmsNoCountThatHasFallen(t *testing.T) {
	inGuestLab(t, func(t *testing.T, l *guestLab) {
		seen := l.second.publish(sighting("crash"))
		l.standIn.do(t.Context(), http.MethodPost, "/v1/blocks", strings.NewReader(l.second.get("/v1/blocks").text))
		time.Sleep(time.Minute)
		l.second.publish(onParent("retract", seen))
		if reply := l.own.get("/v1/findings"); strings.Contains(reply.text, `"count":1`) {
			t.Errorf("just after the retraction, it shows %s", reply.text)
		}
	})
}
