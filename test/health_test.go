//go:build linux

package test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
	"tallowreach.example/echomem/test/workload"
)

type member struct {
	Name, Health, Why string
	SeenAt            string `json:"seen_at"`
	Warnings          []string
}

// unwell returns what a node says of each that is not ok, by name.
func unwell(t *testing.T, l *lab.Lab, asked int) map[string]string {
	found := map[string]string{}
	for _, m := range get[struct{ Nodes []member }](agentOf(t, l, asked, 0), "/v1/roster?health=true").Nodes {
		if m.Health != "ok" {
			found[m.Name] = strings.TrimSpace(m.Health + " " + m.Why)
		}
	}
	return found
}

// wantNamed requires each node that is asked to name these within 10 s of a time, and meanwhile no other.
func wantNamed(t *testing.T, l *lab.Lab, since time.Time, asked []int, want map[int]string) {
	t.Helper()
	took := map[[2]int]time.Duration{}
	for ; len(took) < len(asked)*len(want); time.Sleep(200 * time.Millisecond) {
		for _, node := range asked {
			found := unwell(t, l, node)
			for sick, how := range want {
				if pair := [2]int{node, sick}; found[l.Nodes[sick].Name] == how && took[pair] == 0 {
					took[pair] = time.Since(since)
				} else if took[pair] == 0 && time.Since(since) > 10*time.Second {
					t.Fatalf("after 10 s, %s finds %s %q, not %q", l.Nodes[node].Name, l.Nodes[sick].Name, found[l.Nodes[sick].Name], how)
				}
				delete(found, l.Nodes[sick].Name)
			}
			if len(found) > 0 {
				t.Fatalf("%s names healthy nodes: %v", l.Nodes[node].Name, found)
			}
		}
	}
	for sick, how := range want {
		var worst time.Duration
		for _, node := range asked {
			worst = max(worst, took[[2]int{node, sick}])
		}
		t.Logf("%s: named by all after %v", how, worst.Round(100*time.Millisecond))
	}
}

func awaitWell(t *testing.T, l *lab.Lab, asked ...int) {
	t.Helper()
	for _, node := range asked {
		eventually(t, "a lab that is well", func() bool { return len(unwell(t, l, node)) == 0 })
	}
}

// busiest returns the node that has sent its peers the most in the next second.
func busiest(l *lab.Lab) (node int) {
	before := l.Statuses(0, l.All()...)
	time.Sleep(time.Second)
	after := l.Statuses(0, l.All()...)
	for i := range after {
		if after[i].BytesSent-before[i].BytesSent > after[node].BytesSent-before[node].BytesSent {
			node = i
		}
	}
	return node
}

func TestAnyNodeNamesTheSick(t *testing.T) {
	lengthy.Test(t)
	parallelUnlessLong(t)
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: sized(12, 100)})
		lab.Favour(t)
		l.QuietDisk()
		const dead, frozen, disk, starved = 0, 1, 2, 3
		l.RealDisk(disk, "1G")
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		last := len(l.Nodes) - 1
		asked := []int{last - 2, last - 1, last}
		run := recordWith(t, l, func(c *workload.Config) { c.Rate = 1333 })
		awaitWell(t, l, asked...)

		sick := func(want map[int]string, faults ...func() (mend func())) {
			t.Helper()
			began, mends := time.Now(), []func(){}
			for _, fault := range faults {
				mends = append(mends, fault())
			}
			wantNamed(t, l, began, asked, want)
			for _, mend := range mends {
				mend()
			}
			awaitWell(t, l, asked...)
		}
		sick(map[int]string{dead: "silent", frozen: "silent"},
			func() func() { return l.Dead(dead) }, func() func() { return l.Frozen(frozen) })
		sick(map[int]string{disk: "slow disk", starved: "slow cpu"},
			func() func() { return l.SlowDisks(disk) }, func() func() { return l.SlowProcesses(starved) })
		// Its disk is slowed, or it would have refilled before anybody could look.
		sick(map[int]string{disk: "catching_up"}, func() func() {
			l.Stop(disk)
			l.Wipe(disk)
			l.Start(disk)
			l.Await("an answer", func(s httpapi.Status) bool { return s.Roster > 0 }, disk)
			return l.SlowDisks(disk)
		})
		// A narrow link shows only on a node that has more to send than fits.
		narrow := busiest(l)
		if *long {
			sick(map[int]string{narrow: "slow network"}, func() func() { return l.SlowLinks(narrow) })
		}
		run.check()
	})
}

func TestRetiringTheUnreachable(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 5})
	a := agentOf(t, l, 4, 0)
	awaitWell(t, l, 4)
	if out := l.MustRun(a.Client, "retire", "--unreachable"); !strings.Contains(string(out), "No node is silent") {
		t.Errorf("with all well: %s", out)
	}
	l.Kill(1, 2)
	l.Pause(3)
	eventually(t, "three silent nodes", func() bool { return len(unwell(t, l, 4)) == 5 && unwell(t, l, 4)[l.Nodes[3].Name] == "silent" })
	eventually(t, "the first two as well", func() bool {
		found := unwell(t, l, 4)
		return found[l.Nodes[1].Name] == "silent" && found[l.Nodes[2].Name] == "silent"
	})
	lines := strings.Split(string(l.MustRun(a.Client, "roster", "--health")), "\n")
	same(t, "the first line", strings.Fields(lines[1])[:2], []string{l.Nodes[1].Name, "silent"})

	out, err := l.Command(a.Client, "retire", "--unreachable").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "most of the lab, 3 of 5") || !strings.Contains(string(out), l.Nodes[3].Name) {
		t.Errorf("%v: %s", err, out)
	}
	same(t, "the roster after a listing", l.Status(4).Roster, 5)

	var done struct{ Retired []string }
	must(t, json.Unmarshal(l.Administer(4, "retire", "--unreachable", "--yes", "--json"), &done))
	same(t, "the retired", done.Retired, []string{l.Nodes[1].Name, l.Nodes[2].Name, l.Nodes[3].Name})
	l.Await("a lab of two", func(s httpapi.Status) bool { return s.State == httpapi.Ready && s.Roster == 2 }, 0, 4)
}
