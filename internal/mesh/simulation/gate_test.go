package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/flow"
	"tallowreach.example/echomem/internal/mesh/links"
)

// gateLab is one node's gate before a lab that takes 1,000 claims a second, and knows no agents.
type gateLab struct {
	table  *links.Table
	gate   *flow.Gate
	abroad int
	// While instant is set, claims come back at once. behind is that of flow.Share.
	instant, behind bool
	rand            *rand.Rand
	// stored counts each agent's claims, and refused its publishes. longest is its longest wait.
	stored, refused map[string]int
	longest         map[string]time.Duration
	due             []func()
}

func newGateLab(t *testing.T) *gateLab {
	table, _ := flowOfALeaf(t, 0)
	return &gateLab{
		table: table, rand: rand.New(rand.NewPCG(1, 1)), gate: flow.NewGate(table),
		stored: map[string]int{}, refused: map[string]int{}, longest: map[string]time.Duration{},
	}
}

// run calls offer each millisecond.
func (l *gateLab) run(d time.Duration, offer func(ms int)) {
	for ms := range int(d.Milliseconds()) {
		l.table.Tick(l.table.Now() + time.Millisecond)
		offer(ms)
		for len(l.due) > 0 {
			do := l.due[0]
			l.due = l.due[1:]
			do()
		}
		back := min(l.abroad, 1)
		if l.instant {
			back = l.abroad
		}
		l.abroad -= back
		l.gate.Advance(flow.Share{All: 1, Queues: 1, Lab: 1, Overloaded: true, Behind: l.behind}, flow.Abroad{Claims: l.abroad, Back: back, Lab: 2000})
	}
}

func (l *gateLab) publish(agent string, claims int) {
	since := l.table.Now()
	var whole *flow.Ticket
	var store func(last *flow.Ticket)
	store = func(last *flow.Ticket) {
		var piece *flow.Ticket
		piece = l.gate.Piece(agent, last, claims, func() {
			l.due = append(l.due, func() {
				l.stored[agent], l.abroad, claims = l.stored[agent]+piece.Claims(), l.abroad+piece.Claims(), claims-piece.Claims()
				l.gate.Leave(piece)
				if claims > 0 {
					store(piece)
				} else {
					l.longest[agent] = max(l.longest[agent], l.table.Now()-since)
				}
			})
		})
	}
	if l.gate.Spares(agent, claims) {
		store(nil)
		return
	}
	whole = l.gate.Offer(agent, min(claims, 1000), l.rand.Float64(), func(admitted bool) {
		if !admitted {
			l.refused[agent]++
			return
		}
		l.due = append(l.due, func() {
			l.gate.Leave(whole)
			store(nil)
		})
	})
}

func TestAgentsThatFloodAreServedInTurn(t *testing.T) {
	l := newGateLab(t)
	flood := func(ms int) {
		for range 20 {
			l.publish("singles", 1)
		}
		if ms%10 == 0 {
			l.publish("batches", 20)
		}
		l.publish("moderate", 1)
	}
	l.run(5*time.Second, flood)
	clear(l.stored)
	l.run(10*time.Second, flood)
	for _, agent := range []string{"singles", "batches", "moderate"} {
		atMost(t, "the part of the lab that is not for "+agent, 1-float64(l.stored[agent])/10_000, 0.72)
	}
}

func TestAQuietAgentPassesHoweverManyOthersFlood(t *testing.T) {
	for _, agents := range []int{1, 4000} {
		l := newGateLab(t)
		flood := func(ms int) {
			for i := range 20 {
				l.publish(fmt.Sprint((20*ms+i)%agents), 1)
			}
		}
		l.run(5*time.Second, flood)
		l.run(10*time.Second, func(ms int) {
			flood(ms)
			if ms%1000 == 0 {
				l.publish("quiet", 1)
			}
		})
		atMost(t, "its publishes that were not stored", 10-l.stored["quiet"], 0)
		atMost(t, "its longest wait", l.longest["quiet"], 10*time.Millisecond)
	}
}

func TestAVastBatchPassesInPiecesAndKeepsNobodyOut(t *testing.T) {
	l := newGateLab(t)
	l.publish("vast", 20_000)
	most := 0
	l.run(30*time.Second, func(ms int) {
		if ms%2000 == 0 {
			l.publish("other", 500)
		}
		most = max(most, l.abroad)
	})
	atMost(t, "claims on their way", most, 1500)
	atMost(t, "claims of the batch that were not stored", 20_000-l.stored["vast"], 0)
	atMost(t, "the other's publishes refused", l.refused["other"], 0)
	atMost(t, "the other's longest wait", l.longest["other"], 2*time.Second)
}

// So it is where lines are narrow: the second tree names claims that the first has yet to carry.
func TestAVastBatchIsPacedThoughItsClaimsComeBackAtOnce(t *testing.T) {
	l := newGateLab(t)
	l.instant = true
	l.publish("vast", 120_000)
	l.run(time.Second, func(int) {})
	atMost(t, "claims in the first second", l.stored["vast"], 4500)
	l.behind = true
	l.run(3*time.Second, func(int) {})
	atMost(t, "claims once the lab has fallen behind", l.stored["vast"], 5000)
	l.behind = false
	l.run(12*time.Second, func(int) {})
	atMost(t, "claims left once it has caught up", 120_000-l.stored["vast"], 0)
}

// The lab has just caught up, so the window opens, and every other node is being offered as many.
func TestBatchesLargerThanTheWindowStartByLotWhileTheLabRefuses(t *testing.T) {
	table, _ := flowOfALeaf(t, 0)
	random, started := rand.New(rand.NewPCG(1, 1)), 0
	const nodes = 200
	gates := make([]*flow.Gate, nodes)
	for i := range gates {
		gates[i] = flow.NewGate(table)
		gates[i].Advance(flow.Share{Refused: true, Overloaded: true}, flow.Abroad{})
	}
	for range 100 {
		table.Tick(table.Now() + 10*time.Millisecond)
		for _, gate := range gates {
			gate.Advance(flow.Share{All: 1, Queues: 1, Lab: 1, Refused: true, Overloaded: true}, flow.Abroad{Lab: 60})
			gate.Leave(gate.Offer("flood", 100, random.Float64(), func(admitted bool) {
				if admitted {
					started++
				}
			}))
		}
	}
	atMost(t, "batches started in a second on each node, whose part is 0.3", float64(started)/nodes, 0.6)
}

func TestAPieceThatWaitsForItsPaceHoldsUpNothingElse(t *testing.T) {
	l := newGateLab(t)
	l.instant, l.behind = true, true
	l.publish("vast", 120_000)
	l.run(4*time.Second, func(ms int) {
		if ms%100 == 0 {
			l.publish("vast", 500)
			l.publish("other", 500)
		}
	})
	atMost(t, "publishes refused", l.refused["vast"]+l.refused["other"], 0)
	atMost(t, "the longest wait", max(l.longest["vast"], l.longest["other"]), 50*time.Millisecond)
}
