//go:build linux

package test

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
	"tallowreach.example/echomem/test/workload"
)

// A node that refused everything would keep every promise. These tests say where it may not. They run beside each
// other and no other test of the package: a lab that is starved of CPU is overloaded, and right to refuse.
func TestAvailability(t *testing.T) {
	lengthy.Test(t)
	skewable := lab.SkewableBinary(t)
	for name, test := range map[string]func(*testing.T){
		"TheRestAnswerWhileATenthIsDown":    theRestAnswerWhileATenthIsDown,
		"BothSidesAnswerThroughAnEvenSplit": bothSidesAnswerThroughAnEvenSplit,
		"EverySideTakesPublishes":           everySideTakesPublishes,
		"TheFoundersAnswerWhileOthersJoin":  theFoundersAnswerWhileOthersJoin,
		"TheRootsClockGains":                func(t *testing.T) { aSlewRefusesNothing(t, skewable, time.Second) },
		"TheRootsClockLoses":                func(t *testing.T) { aSlewRefusesNothing(t, skewable, -time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			parallelUnlessLong(t)
			lab.Isolate(t, func() { test(t) })
		})
	}
}

// availableLab is a lab whose nodes all cover each other, under a load with enough reads to meet a short refusal.
func availableLab(t *testing.T, plan lab.Plan) (*lab.Lab, *recorded) {
	l := lab.Up(t, plan)
	l.Await("joined", func(s httpapi.Status) bool { return s.Connected == plan.Nodes }, l.All()...)
	return l, recordWith(t, l, func(c *workload.Config) { c.Reads = sized(300.0, 1000) })
}

// wantAvailable checks the history, and wants no call refused or unanswered unless it is excused.
func (r *recorded) wantAvailable(excused func(checker.Refusal) bool, outcomes ...string) {
	r.t.Helper()
	if refusals := slices.DeleteFunc(r.check(outcomes...).Refusals, excused); len(refusals) > 0 {
		r.t.Errorf("%d calls were refused, the last %v, and first:", len(refusals), refusals[len(refusals)-1])
		for _, refusal := range refusals[:min(5, len(refusals))] {
			r.t.Log(refusal)
		}
	}
}

func nothing(checker.Refusal) bool { return false }

// A tenth of the nodes, the top among them, is killed, and later another tenth is frozen.
// Nothing is refused before that, nor on the other nodes.
func theRestAnswerWhileATenthIsDown(t *testing.T) {
	l, run := availableLab(t, lab.Plan{Nodes: sized(10, 100)})
	time.Sleep(sized(5*time.Second, 20*time.Second))
	hitAt := map[string]history.Time{}
	for _, fault := range [][2]func(...int){{l.Kill, l.Start}, {l.Pause, l.Resume}} {
		tenth := tenthWithTheTop(l)
		for _, node := range tenth {
			if name := l.Nodes[node].Name; hitAt[name] == 0 {
				hitAt[name] = history.Now()
			}
		}
		fault[0](tenth...)
		time.Sleep(12 * time.Second)
		fault[1](tenth...)
		l.Await("joined", func(s httpapi.Status) bool { return s.Connected == len(l.Nodes) }, l.All()...)
		time.Sleep(2 * time.Second)
	}
	run.wantAvailable(func(r checker.Refusal) bool { return hitAt[r.Node] != 0 && r.End >= hitAt[r.Node] }, "publish unknown")
}

// tenthWithTheTop returns the root of the first tree, then that of the second, then others, up to a tenth of the lab.
func tenthWithTheTop(l *lab.Lab) []int {
	var tops, others []int
	for node, s := range l.Statuses(0, l.All()...) {
		if s.Uplink == "" {
			tops = slices.Insert(tops, 0, node)
		} else if s.SecondUplink == "" {
			tops = append(tops, node)
		} else {
			others = append(others, node)
		}
	}
	return append(tops, others...)[:len(l.Nodes)/10]
}

func bothSidesAnswerThroughAnEvenSplit(t *testing.T) {
	l, run := availableLab(t, lab.Plan{Nodes: sized(10, 100)})
	time.Sleep(2 * time.Second)
	l.Split(l.All()[:len(l.Nodes)/2]...)
	time.Sleep(sized(12*time.Second, 40*time.Second))
	l.Await("half", func(s httpapi.Status) bool { return s.Connected == len(l.Nodes)/2 }, l.All()...)
	l.Heal()
	l.Await("joined", func(s httpapi.Status) bool { return s.Connected == len(l.Nodes) }, l.All()...)
	time.Sleep(2 * time.Second)
	run.wantAvailable(nothing, "publish pending")
}

// The sides have one node, two, and the rest. Only the last may answer reads for long, and all take publishes.
func everySideTakesPublishes(t *testing.T) {
	l, run := availableLab(t, lab.Plan{Nodes: sized(8, 100)})
	side := func(node int) int { return min((node+1)/2, 2) }
	time.Sleep(2 * time.Second)
	l.Cut("split in three", func(from, to int) bool { return side(from) != side(to) })
	time.Sleep(10 * time.Second)
	for node, s := range l.Statuses(0, 0, 1, 2) {
		same(t, "the state of "+l.Nodes[node].Name, s.State, httpapi.CatchingUp)
	}
	l.Heal()
	l.Await("joined", func(s httpapi.Status) bool { return s.Connected == len(l.Nodes) }, l.All()...)
	small := []string{l.Nodes[0].Name, l.Nodes[1].Name, l.Nodes[2].Name}
	run.wantAvailable(func(r checker.Refusal) bool { return r.IsRead() && slices.Contains(small, r.Node) }, "publish local", "read 503")
}

func theFoundersAnswerWhileOthersJoin(t *testing.T) {
	l, run := availableLab(t, lab.Plan{Nodes: 5})
	time.Sleep(sized(3*time.Second, 20*time.Second))
	l.Start(l.Enrol(sized(12, 95))...)
	l.Await("joined", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Connected == len(l.Nodes) }, l.All()...)
	time.Sleep(6 * time.Second)
	l.AwaitAgreedBefore(run.StopBackdating(), l.All()...)
	run.wantAvailable(nothing)
}

// A time daemon corrects a clock by a second: forward on the root and back on a leaf, or the other way round.
func aSlewRefusesNothing(t *testing.T, skewable string, by time.Duration) {
	l, run := availableLab(t, lab.Plan{Nodes: 6, Binary: skewable})
	time.Sleep(2 * time.Second)
	places := placesIn(l)
	l.Slew(places["leaf"], -by)
	time.Sleep(time.Until(l.Slew(places["root"], by)) + 5*time.Second)
	run.wantAvailable(nothing)
}
