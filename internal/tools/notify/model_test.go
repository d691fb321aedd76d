package notify

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

var modelRuns = flag.Int("runs", 24, "how many random histories to put a pager through")

// A model runs a real pager against a modelLab, whose lock guards it.
type model struct {
	modelLab
	t    *testing.T
	rng  *rand.Rand
	path string
	node int    // the pager's
	stop func() // nil while it is stopped

	last     Report
	reported []int // the state of each finding that was last reported
	heard    map[place]bool
	// owedFrom is where in its node's log the pager had caught up, or -1 if it has moved or lost its cursor since.
	owedFrom int
}

func TestEachRiseAndFallIsReportedInOrderAndNothingElse(t *testing.T) {
	t.Parallel()
	const findings, nodes, rounds = 4, 3, 150
	for seed := range uint64(*modelRuns) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &model{t: t, rng: rand.New(rand.NewPCG(seed, 0)), path: filepath.Join(t.TempDir(), "state"),
					reported: make([]int, findings), heard: map[place]bool{}, owedFrom: -1}
				for range findings {
					m.histories = append(m.histories, []modelState{{}})
				}
				for range nodes {
					m.nodes = append(m.nodes, &modelNode{at: make([]int, findings)})
				}
				defer m.halt()
				for i := 0; i < rounds && !t.Failed(); i++ {
					m.act()
					time.Sleep(time.Duration(m.rng.IntN(700)) * time.Millisecond)
				}
				m.split(1)
				m.settle()
			})
		})
	}
}

func (m *model) act() {
	switch n := m.rng.IntN(100); {
	case n < 62:
		m.publish()
	case n < 70:
		m.split(1 + m.rng.IntN(len(m.nodes)))
	case n < 76:
		m.halt()
	case n < 83:
		m.start()
	case n < 91:
		m.halt()
		if node := m.rng.IntN(len(m.nodes)); node != m.node {
			m.node, m.owedFrom = node, -1
		}
		m.start()
	case n < 94:
		m.expire()
	default:
		m.settle()
	}
}

// publish takes a finding to a new state, on a node that has its last.
func (m *model) publish() {
	m.mu.Lock()
	defer m.mu.Unlock()
	finding := m.rng.IntN(len(m.histories))
	history := m.histories[finding]
	s, clock := history[len(history)-1], time.Now()
	if m.rng.IntN(4) == 0 && len(s.clocks) > 0 && s.clocks[0].After(m.horizon) {
		clock = s.clocks[0] // it is backdated
	}
	if m.rng.IntN(6) == 0 && s.up && s.clocks[0].After(m.horizon) {
		s.up, s.lapsed = false, s.lapsed+1
	} else {
		s.up, s.clocks = s.up != (m.rng.IntN(5) > 0), append(slices.Clip(s.clocks), clock)
	}
	m.histories[finding] = append(history, s)
	holders := slices.DeleteFunc(slices.Clone(m.nodes), func(n *modelNode) bool { return n.at[finding] != len(history)-1 })
	m.advance(holders[m.rng.IntN(len(holders))], place{finding, len(history)})
	m.spread()
}

func (m *model) split(sides int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.nodes {
		n.side = m.rng.IntN(sides)
	}
	m.spread()
}

// expire lets the horizon pass every claim. Each finding goes whole, is thinned or is kept.
func (m *model) expire() {
	m.split(1)
	m.settle()
	if m.rng.IntN(2) == 0 {
		m.halt()
	}
	m.mu.Lock()
	m.horizon = time.Now()
	for finding, history := range m.histories {
		s := history[len(history)-1]
		if m.rng.IntN(2) == 0 {
			s = modelState{}
		} else if len(s.clocks) > 2 {
			s.clocks = []time.Time{s.clocks[0], slices.MaxFunc(s.clocks, time.Time.Compare)}
		}
		m.histories[finding] = append(history, s)
		for _, n := range m.nodes {
			m.advance(n, place{finding, len(history)})
			n.drops++
		}
	}
	m.owedFrom = -1
	m.mu.Unlock()
	if m.stop != nil {
		m.settle()
	}
}

func (m *model) start() {
	if m.stop != nil {
		return
	}
	ctx, cancel := context.WithCancel(m.t.Context())
	webhook, done := time.Duration(m.rng.IntN(3))*time.Second, make(chan error)
	p := Pager{
		Node: client.New(fmt.Sprint("http://", m.node), "", client.HTTPClient(&http.Client{Transport: &m.modelLab})), Threshold: client.Threshold{MinCount: 2},
		Waiting: func(err error) { m.t.Error(err) },
		Deliver: func(r Report) error { m.hear(r); return pause.For(ctx, webhook) },
	}
	go func() { done <- p.Run(ctx, m.path) }()
	m.stop = func() {
		cancel()
		if err := <-done; !errors.Is(err, context.Canceled) {
			m.t.Errorf("the pager ended with %v", err)
		}
	}
}

func (m *model) halt() {
	if m.stop != nil {
		m.stop()
		m.stop = nil
	}
}

// hear checks that a report is of a later state than the last of its finding, and that it is a rise or a fall.
func (m *model) hear(r Report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.Key == m.last.Key && r.Body == m.last.Body {
		return
	} else if r.Number != m.last.Number+1 {
		m.t.Errorf("report %d came after %d", r.Number, m.last.Number)
	}
	finding, _ := strconv.Atoi(r.ID)
	history, was := m.histories[finding], m.reported[finding]
	state, err := strconv.Atoi(r.Body)
	if err != nil { // no node told it, so it must be an expiry
		state = was + slices.IndexFunc(history[was:], func(s modelState) bool { return len(s.clocks) == 0 })
	}
	if state <= was || r.Fell != history[was].up || r.Fell == history[state].up {
		m.t.Errorf("finding %d: state %d (fell: %v) was reported after state %d", finding, state, r.Fell, was)
		return
	}
	m.last, m.reported[finding], m.heard[place{finding, state}] = r, state, true
}

// settle gives the pager time, and checks that it has missed nothing that its node could tell it.
func (m *model) settle() {
	m.start()
	for before := ^uint64(0); ; {
		time.Sleep(30 * time.Second)
		m.mu.Lock()
		if before == m.last.Number {
			break
		}
		before = m.last.Number
		m.mu.Unlock()
	}
	defer m.mu.Unlock()
	n, caughtUp := m.nodes[m.node], true
	for finding, state := range n.at {
		history, was := m.histories[finding], m.reported[finding]
		if state < was {
			caughtUp = false
		} else if history[state].up != history[was].up {
			m.t.Errorf("finding %d is in state %d, and state %d was the last reported", finding, state, was)
		} else if history[was].up && slices.ContainsFunc(history[was:state], func(s modelState) bool { return len(s.clocks) == 0 }) {
			m.t.Errorf("finding %d has expired and returned since state %d was reported", finding, was)
		}
	}
	for i := m.owedFrom; i >= 0 && i < len(n.log); i++ {
		if !m.heard[n.log[i]] {
			m.t.Errorf("%+v was not reported, though the pager had caught up with its node", n.log[i])
		}
	}
	m.owedFrom = -1
	if caughtUp {
		m.owedFrom = len(n.log)
	}
}
