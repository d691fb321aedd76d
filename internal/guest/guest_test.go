package guest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/publish"
)

// fake stands for a peer, and for the guest's own store. A publish's body is its one payload.
type fake struct {
	mu sync.Mutex
	// It shows one count, and confirms any up to another.
	shows, has float64
	held       []string
	// diesSigned has it decline once it has a signature, and refusesSigned answer 410.
	down, hangs, diesSigned, refusesSigned bool
	shown                                  []Showing
	syncedTo                               time.Time
}

func (f *fake) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fake) Hold(_ context.Context, writes []Write) error {
	for _, w := range writes {
		if !slices.Contains(f.held, string(w.Payload)) {
			f.held = append(f.held, string(w.Payload))
		}
	}
	return nil
}

func (f *fake) AwaitSync(_ context.Context, moment time.Time) error {
	f.syncedTo = moment
	return nil
}

func (f *fake) handle(ctx context.Context, r *Request, sign publish.Sign) (reply Reply) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.hangs:
		<-ctx.Done()
	case f.down:
		reply.Declined = "it is down"
	case len(r.Writes) > 0:
		_ = f.Hold(ctx, r.Writes)
	case len(r.Shown) > 0 && r.Shown[0].Count > f.has:
		reply.Denied = r.Shown[0].ID
	case r.Call != nil && r.Call.Method == http.MethodGet:
		f.shown = r.Call.Shown
		reply.Answer = Answer{Status: http.StatusOK, Body: fmt.Appendf(nil, `{"findings":[{"id":"f","count":%v}]}`, f.shows)}
	case r.Call != nil:
		reply.Answer = Answer{Status: http.StatusCreated, Body: []byte("{}")}
		if _, err := sign([]publish.Unsigned{{Payload: r.Call.Body}}); err != nil || f.diesSigned {
			f.down, reply.Declined = f.diesSigned, "it has died"
		} else if f.refusesSigned {
			reply.Answer.Status = http.StatusGone
		} else {
			f.held = append(f.held, string(r.Call.Body))
		}
	}
	return reply
}

// newGuest returns one that has greeted three peers, which are in the order in which it will use them.
func newGuest(t *testing.T) (*Guest, []*fake) {
	lab, byName := identitytest.NewLab(t), map[string]*fake{}
	for i, name := range []string{"guest", "a", "b", "c"} {
		lab.AddNode(name, fmt.Sprintf("host%d:1", i))
		byName[name] = &fake{shows: 1, has: 1}
	}
	registry := lab.Registry()
	g := New(Config{Node: "guest", Registry: registry, Log: slog.New(slog.DiscardHandler), Dial: func(_ context.Context, n identity.Node) (net.Conn, error) {
		near, far := net.Pipe()
		go Serve(t.Context(), far, func(ctx context.Context, r *Request, from Caller) Reply {
			reply := byName[n.Name].handle(ctx, r, from.Sign)
			reply.Process, reply.Summary = uint64(n.Name[0]), registry.View().Summary()
			return reply
		})
		return near, nil
	}})
	g.Begin(false)
	t.Cleanup(g.End)
	var peers []*fake
	for _, n := range g.candidates() {
		p, err := g.greet(t.Context(), n)
		if err != nil {
			t.Fatal(err)
		}
		g.peers, peers = append(g.peers, p), append(peers, byName[n.Name])
	}
	return g, peers
}

func read(t *testing.T, g *Guest) (Answer, error) {
	return g.Read(t.Context(), Call{Method: http.MethodGet}, "", Hooks{})
}

func publishText(t *testing.T, g *Guest, payload string) error {
	_, err := g.Publish(t.Context(), Call{Method: http.MethodPost, Body: []byte(payload)}, Hooks{Sign: func(claims []publish.Unsigned) ([]sig.Signature, error) {
		return make([]sig.Signature, len(claims)), nil
	}})
	return err
}

func wantHeld(t *testing.T, f *fake, payloads ...string) {
	t.Helper()
	f.with(func() {
		if !slices.Equal(f.held, payloads) {
			t.Errorf("it holds %q, want %q", f.held, payloads)
		}
	})
}

func TestARaisedCountNeverGetsThrough(t *testing.T) {
	g, peers := newGuest(t)
	peers[0].with(func() { peers[0].shows = 2 })
	if answer, err := read(t, g); !errors.Is(err, errDenied) {
		t.Fatalf("got %s, %v", answer.Body, err)
	}
	if answer, err := read(t, g); err != nil || string(answer.Body) != `{"findings":[{"id":"f","count":1}]}` {
		t.Fatalf("the next peer gave %s, %v", answer.Body, err)
	}
}

func TestACountNeedsASecondPeer(t *testing.T) {
	g, peers := newGuest(t)
	for _, p := range peers[1:] {
		p.with(func() { p.down = true })
	}
	if answer, err := read(t, g); !errors.Is(err, errNoSecond) {
		t.Fatalf("got %s, %v", answer.Body, err)
	}
}

func TestWhoeverTakesOverGetsTheWritesAndCatchesUp(t *testing.T) {
	g, peers := newGuest(t)
	if _, err := read(t, g); err != nil || publishText(t, g, "stored") != nil {
		t.Fatal(err)
	}
	peers[0].with(func() { peers[0].refusesSigned = true })
	if err := publishText(t, g, "refused"); err != nil {
		t.Fatal(err)
	}
	peers[0].with(func() { peers[0].diesSigned = true })
	if err := publishText(t, g, "in doubt"); !errors.Is(err, ErrSigned) {
		t.Fatalf("a publish whose peer died got %v", err)
	}
	before := time.Now()
	if _, err := read(t, g); err != nil {
		t.Fatal(err)
	}
	wantHeld(t, peers[1], "stored", "in doubt")
	if len(peers[1].shown) != 1 {
		t.Error("the new stand-in was not asked to catch up with the old")
	}

	own := new(fake)
	g.End()
	if err := g.Return(t.Context(), own); err != nil || g.Away() || own.syncedTo.Before(before) {
		t.Errorf("it returned with %v, in sync to %v", err, own.syncedTo)
	}
	wantHeld(t, own, "stored", "in doubt")
}

func TestAGuestSignsNoMoreThanItCanRemember(t *testing.T) {
	g, peers := newGuest(t)
	g.remember([]Write{{Payload: make([]byte, mostRemembered-writeOverhead)}}, &g.peers[0].holder)
	if err := publishText(t, g, "more"); !errors.Is(err, ErrBusy) {
		t.Fatalf("got %v", err)
	}
	wantHeld(t, peers[0])
	g.writes[0].at = time.Now().Add(-remembered - time.Second)
	if err := publishText(t, g, "later"); err != nil {
		t.Fatal(err)
	}
}

func TestEveryCountWithAnIDIsFound(t *testing.T) {
	counts, err := countsIn([]byte(`{"count":3,"finding":{"id":"f","subject":"s","count":0,"joined_open_count":2,"members":[[{"id":"g","count":1}]]},"claims":[{"id":"c"}]}`), "path")
	if want := []Count{{ID: "path", Count: 3}, {ID: "f", JoinedOpen: 2}, {ID: "g", Count: 1}}; err != nil || len(counts) != 3 || *counts[1].Subject != "s" {
		t.Fatalf("got %+v, %v", counts, err)
	} else if counts[1].Subject = nil; !slices.Equal(counts, want) {
		t.Errorf("got %+v, want %+v", counts, want)
	}
	if _, err := countsIn([]byte(`{"id":"f","count":1,"count":9}`), ""); err == nil {
		t.Error("it takes a reply that readers would differ on")
	}
}

// It would take the first part of a long answer for all of it.
func TestAGuestOfAnEarlierReleaseIsDeclined(t *testing.T) {
	near, far := net.Pipe()
	go Serve(t.Context(), far, func(context.Context, *Request, Caller) Reply { return Reply{Process: 1} })
	l := &link{conn: near, silence: maxSilence}
	if reply, err := l.exchange(Request{}); err != nil || reply.Declined == "" {
		t.Errorf("its greeting got %+v, %v", reply, err)
	}
}

// It would take a rebuild for an empty disk, and may have gone back since the guest's records were written.
func TestAPeerOfAnEarlierReleaseIsNotUsed(t *testing.T) {
	g, _ := newGuest(t)
	g.Dial = func(context.Context, identity.Node) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			if l := (&link{conn: far, silence: maxSilence}); l.receive(new(Request)) == nil {
				_ = l.send(Reply{Process: 1})
			}
		}()
		return near, nil
	}
	if _, err := g.greet(t.Context(), g.candidates()[0]); err == nil {
		t.Error("it was taken for a peer")
	}
}

func TestASecondPeerThatMissesADeadlineIsDroppedAndNotTheStandIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, peers := newGuest(t)
		standIn, second := g.peers[0], g.peers[1]
		peers[1].with(func() { peers[1].hangs = true })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := g.Read(ctx, Call{Method: http.MethodGet}, "", Hooks{}); err == nil {
			t.Fatal("a count has gone unconfirmed")
		}
		if !g.isStandIn(standIn) || slices.Contains(g.peers, second) {
			t.Errorf("its stand-in is %s, of %d peers", g.StandIn(), len(g.peers))
		}
	})
}
