package notify

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// A modelState is one of the states that a finding goes through. One with no clocks has expired, or is yet to be found.
type modelState struct {
	clocks []time.Time
	up     bool
	lapsed int // conclusions that a retraction elsewhere has withdrawn
}

// A place is a finding and one of its states.
type place struct{ finding, state int }

type modelNode struct {
	side  int
	at    []int   // the state of each finding
	log   []place // its rises and falls
	drops int
}

// A modelLab has one history for each finding, of which each node holds a beginning. It is the pager's transport.
type modelLab struct {
	mu        sync.Mutex
	histories [][]modelState
	nodes     []*modelNode
	horizon   time.Time
}

// advance takes a node through a finding's states, up to one.
func (l *modelLab) advance(n *modelNode, to place) {
	for history, at := l.histories[to.finding], &n.at[to.finding]; *at < to.state; {
		*at++
		if history[*at].up != history[*at-1].up {
			n.log = append(n.log, place{to.finding, *at})
		}
	}
}

// spread gives each node all that its side holds.
func (l *modelLab) spread() {
	for _, from := range l.nodes {
		for _, to := range l.nodes {
			for finding, state := range from.at {
				if from.side == to.side {
					l.advance(to, place{finding, state})
				}
			}
		}
	}
}

// event has the state's number for a body. As a node's does, it has today's claims and horizon.
func (l *modelLab) event(n *modelNode, p place) client.WatchEvent {
	history := l.histories[p.finding]
	s, e := history[p.state], client.WatchEvent{View: client.View{Roster: len(l.nodes)}}
	e.Finding = client.Finding{ID: strconv.Itoa(p.finding), Body: strconv.Itoa(p.state), Claims: len(history[n.at[p.finding]].clocks)}
	e.Fell = !s.up
	if s.up {
		e.Count = 2
	}
	e.Version.Horizon = l.horizon
	if len(s.clocks) > 0 {
		e.Version.Steps, e.LastAt = len(s.clocks)+s.lapsed, s.clocks[0]
		e.Version.Earliest, e.Version.Latest = slices.MinFunc(s.clocks, time.Time.Compare), slices.MaxFunc(s.clocks, time.Time.Compare)
	}
	for _, other := range l.nodes {
		if other.side == n.side {
			e.Connected++
		}
	}
	return e
}

func (l *modelLab) RoundTrip(r *http.Request) (*http.Response, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	number, _ := strconv.Atoi(r.URL.Host)
	n, w, path := l.nodes[number], httptest.NewRecorder(), strings.Split(r.URL.Path, "/")
	switch path[2] {
	case "watch":
		return l.watch(number, r), nil
	case "status":
		_ = json.NewEncoder(w).Encode(client.Status{Horizon: &l.horizon})
	default:
		finding, _ := strconv.Atoi(path[3])
		e := l.event(n, place{finding, n.at[finding]})
		w.Header().Set(client.ConnectedHeader, fmt.Sprintf("%d/%d", e.Connected, e.Roster))
		if e.Claims == 0 {
			w.WriteHeader(http.StatusNotFound)
		}
		_ = json.NewEncoder(w).Encode(e)
	}
	return w.Result(), nil
}

// watch names what stands, unless it resumes, and then follows the node's log. It takes a while over each event.
// A drop ends every cursor, as does a stop before all is named.
func (l *modelLab) watch(number int, r *http.Request) *http.Response {
	n := l.nodes[number]
	next, store := len(n.log), func() string { return fmt.Sprintf("%d/%d/", number, n.drops) }
	var due []place
	if cursor := r.Header.Get("Last-Event-ID"); cursor == "" {
		for finding, state := range n.at {
			if l.histories[finding][state].up {
				due = append(due, place{finding, state})
			}
		}
	} else if _, err := fmt.Sscanf(cursor, store()+"%d", &next); err != nil {
		return &http.Response{StatusCode: http.StatusGone, Body: http.NoBody}
	}
	position := func() string {
		if len(due) > 0 {
			return "naming"
		}
		return store() + strconv.Itoa(next)
	}
	body, out := io.Pipe()
	go func(text string) {
		for {
			if text != "" {
				_, _ = io.WriteString(out, text)
			}
			select {
			case <-r.Context().Done():
				_ = out.CloseWithError(r.Context().Err())
				return
			case <-time.After(300 * time.Millisecond):
			}
			l.mu.Lock()
			text = ""
			if len(due) == 0 && next < len(n.log) {
				due, next = n.log[next:next+1], next+1
			}
			if len(due) > 0 {
				data, _ := json.Marshal(l.event(n, due[0]))
				due = due[1:]
				text = fmt.Sprintf("id: %s\ndata: %s\n\n", position(), data)
			}
			l.mu.Unlock()
		}
	}("id: " + position() + "\n\n")
	return &http.Response{StatusCode: http.StatusOK, Body: body}
}
