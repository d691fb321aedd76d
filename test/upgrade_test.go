//go:build linux

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
	"tallowreach.example/echomem/test/workload"
)

// level returns the highest feature level that the source knows.
func level(t *testing.T) int {
	source, err := os.ReadFile("../internal/release/release.go")
	must(t, err)
	n, err := strconv.Atoi(string(regexp.MustCompile(`const Level = (\d+)`).FindSubmatch(source)[1]))
	must(t, err)
	return n
}

// asRelease makes a build another release, which knows levels up to one.
func asRelease(t *testing.T, name string, knows int) []lab.Edit {
	return []lab.Edit{
		{File: "internal/release/release.go", Old: fmt.Sprint("const Level = ", level(t)), New: fmt.Sprint("const Level = ", knows)},
		{File: "internal/release/release.go", Old: "var stamped string", New: fmt.Sprintf("var stamped = %q", name)},
	}
}

// fromTheFuture is a release with a level, a frame, a kind of record, and fields in frames and records, that this one lacks.
func fromTheFuture(t *testing.T) string {
	return lab.EditedBinary(t, append(asRelease(t, "v-later", level(t)+1), []lab.Edit{
		{File: "internal/mesh/wire/later.go", New: `package wire
			type Later struct{ Text string }
			func (*Later) kind() kind { return 200 }
			func (m *Later) fields(c *codec) { c.text(1, &m.Text) }`},
		{File: "internal/mesh/wire/facts.go", Old: "facts(c *codec) {", New: `facts(c *codec) { defer c.text(63, new("later"))`},
		{File: "internal/mesh/wire/clocks.go", Old: "fields(c *codec) {", New: `fields(c *codec) { defer number(c, 30, new(7))`},
		{File: "internal/mesh/health/health.go", Old: "Tell(l *links.Link) *wire.Health {", New: `Tell(l *links.Link) *wire.Health {
			t.links.Send(l, &wire.Later{Text: "before each heartbeat"}, nil)`},
		{File: "internal/identity/record.go", Old: "type statement struct {", New: "type statement struct {\nLater string `cbor:\"60,keyasint,omitempty\"`"},
		{File: "internal/identity/record.go", Old: "	switch s.Kind {", New: "allowed.Later = s.Later\nswitch s.Kind {"},
		{File: "internal/identity/keys.go", Old: "return seal(s, k.Key)", New: `s.Later = "later"; return seal(s, k.Key)`},
		{File: "internal/identity/later.go", New: `package identity
			func (a *Authority) Later() []byte {
				payload, _ := encoding.Marshal(map[int]any{0: 1, 1: labOf(a.Public()), 2: 200, 3: 1, 4: []string{"no name"}})
				signature := a.key.Sign(signedMessage(payload))
				return append(payload, signature[:]...)
			}`},
		{File: "internal/cluster/admin.go", Old: "return &Admin{authority, node}, nil", New: `_, err = node.AddRecords(context.Background(), authority.Later())
			return &Admin{authority, node}, err`},
	}...)...)
}

// roller restarts a lab's nodes one at a time, and notes when each was away.
type roller struct {
	*lab.Lab
	t    *testing.T
	away map[string][]checker.Period
}

func (r *roller) roll(binary string, nodes ...int) {
	r.Binary = binary
	for _, node := range nodes {
		began := history.Now()
		r.Stop(node)
		r.Start(node)
		r.AwaitReady(node)
		r.away[r.Nodes[node].Name] = append(r.away[r.Nodes[node].Name], checker.Period{From: began, To: history.Now()})
		time.Sleep(sized(300*time.Millisecond, time.Second))
	}
}

func (r *roller) wasAway(refusal checker.Refusal) bool {
	return slices.ContainsFunc(r.away[refusal.Node], func(p checker.Period) bool { return refusal.End >= p.From && refusal.Start <= p.To })
}

// awaitHeldBackBy waits until `upgrade status` names these nodes alone.
func (r *roller) awaitHeldBackBy(nodes ...int) {
	r.t.Helper()
	want := []string{}
	for _, node := range nodes {
		want = append(want, r.Nodes[node].Name)
	}
	eventually(r.t, fmt.Sprint("the level to be held back by ", want), func() bool {
		var status struct {
			Behind []string `json:"held_back_by"`
		}
		must(r.t, json.Unmarshal(r.MustRun(r.Nodes[0].As(0), "upgrade", "status", "--json"), &status))
		return slices.Equal(status.Behind, sorted(want...))
	})
}

func (r *roller) wantFinalizeRefused(by ...int) {
	r.t.Helper()
	r.awaitHeldBackBy(by...)
	out, err := r.Command(r.Nodes[0].As(0), "upgrade", "finalize", "--authority", r.Dir+"/authority.key").CombinedOutput()
	for _, node := range by {
		if err == nil || !strings.Contains(string(out), r.Nodes[node].Name) {
			r.t.Fatalf("finalize does not name %s: %v, %s", r.Nodes[node].Name, err, out)
		}
	}
}

// wantStops runs a stopped node on a release, which must end by itself and say these words.
func (r *roller) wantStops(binary string, node int, words ...string) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), lab.Patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, "serve", "--dir", r.NodeDir(node)).CombinedOutput()
	for _, word := range words {
		if err == nil || ctx.Err() != nil || !strings.Contains(string(out), word) {
			r.t.Fatalf("it should stop, and say %q: %v\n%s", word, err, out)
		}
	}
}

func levelOf(a agent) int {
	return get[struct {
		Level int `json:"feature_level"`
	}](a, "/v1/status").Level
}

// rollingUpgrade takes a loaded lab from one release to the next, half of it back and forward again, and finalizes.
// One more node is away throughout. Mixed runs while half of the lab is on each release.
func rollingUpgrade(t *testing.T, nodes int, older, newer string, from, to int, mixed func(*roller)) *roller {
	l := lab.New(t, lab.Plan{Nodes: nodes, Binary: older})
	if !*alone {
		lab.Favour(t)
		l.QuietDisk()
	}
	l.Start(l.All()...)
	awaitWhole(l)
	all := l.All()
	absent := l.Enrol(1)[0]
	l.Start(absent)
	awaitWhole(l)
	l.Stop(absent)
	spare := l.Nodes[absent]
	l.Nodes = l.Nodes[:absent] // the load and the audit know nothing of it

	r, half := &roller{l, t, map[string][]checker.Period{}}, all[nodes/2:]
	run := recordWith(t, l, func(c *workload.Config) { c.Resolves, c.Void, c.Feeds = false, nil, nodes })
	l.Nodes = append(l.Nodes, spare)
	time.Sleep(2 * time.Second)
	r.roll(newer, all...)
	r.roll(older, half...)
	r.Binary = newer
	r.wantFinalizeRefused(append(slices.Clone(half), absent)...)
	mixed(r)
	r.roll(newer, half...)
	r.wantFinalizeRefused(absent)
	same(t, "the level before", levelOf(agentOf(t, l, 0, 0)), from)
	l.Administer(0, "retire", spare.Name)
	l.Finalize(0)
	for _, node := range all {
		eventually(t, "the next level", func() bool { return levelOf(agentOf(t, l, node, 0)) == to })
	}
	time.Sleep(time.Second)
	needs := fmt.Sprint("feature level ", to)
	r.wantStops(older, absent, needs, "install the release", "retired")

	l.Nodes = l.Nodes[:absent]
	report := run.check()
	for _, refusal := range slices.DeleteFunc(report.Refusals, r.wasAway) {
		t.Errorf("a node that was up refused: %v", refusal)
	}
	for _, node := range all {
		if strings.Contains(logOf(t, l, node), "misbehaved") {
			t.Errorf("%s has shunned a peer", l.Nodes[node].Name)
		}
	}
	t.Logf("worst p99 on a node that was up: %v", r.worstP99(report))
	r.wantStops(older, 0, needs, "install the release")
	// The store says so too, whatever the records do.
	must(t, os.Remove(l.NodeDir(0)+"/records/learned"))
	r.wantStops(older, 0, needs)
	return r
}

// worstP99 is of any node in any phase between two restarts, but for one that was away then, or a moment later.
func (r *roller) worstP99(report *checker.Report) (worst time.Duration) {
	for i, phase := range report.Phases[:len(report.Phases)-1] {
		for node, p99 := range phase.NodeP99 {
			if !r.wasAway(checker.Refusal{Node: node, Start: phase.Start, End: report.Phases[i+1].Start.Add(time.Second)}) {
				worst = max(worst, p99)
			}
		}
	}
	return worst
}

func TestALabRollsToAReleaseThatThisOneKnowsNothingOf(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		rollingUpgrade(t, 6, lab.Binary(t), fromTheFuture(t), level(t), level(t)+1, func(r *roller) {
			// The refused finalize has given a new node the record of a new kind.
			for _, node := range r.All()[:6] {
				eventually(t, "the new record", func() bool {
					return slices.ContainsFunc(get[struct{ Records [][]byte }](agentOf(t, r.Lab, node, 0), "/v1/records").Records,
						func(record []byte) bool { return bytes.Contains(record, []byte("\x02\x18\xc8\x03\x01")) })
				})
			}
		})
	})
}
