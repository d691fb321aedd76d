//go:build linux

package test

import (
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
	"tallowreach.example/echomem/test/workload"
)

var fleetSlots = flag.Int("slots", 8, "how many ephemeral nodes a fleet has")

// An absence lasts from when a slot's machine vanishes until the next is ready.
type absence struct {
	node     string
	from, to history.Time
}

func (a absence) excuses(r checker.Refusal) bool {
	return a.node == r.Node && r.End >= a.from && r.Start <= a.to
}

func TestAFleetIsReplacedThreeTimesAndThenDiesAtOnce(t *testing.T) {
	t.Parallel()
	for _, keeps := range []string{"all", "some"} {
		t.Run("keeping-"+keeps, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() { replaceFleet(t, keeps == "some") })
		})
	}
}

func replaceFleet(t *testing.T, expires bool) {
	l := upInZones(t, 6, 3)
	slots := l.EnrolEphemeral(*fleetSlots)
	atOnce := max(4, len(slots)/20)
	install := func(machine int, slots []int) {
		for _, slot := range slots {
			l.Install(slot, machine)
		}
		l.AwaitReady(slots...)
	}
	for group := range slices.Chunk(slots, atOnce) {
		install(0, group)
	}
	run := recordWith(t, l, func(c *workload.Config) {
		c.Nodes, c.Rate = slices.Clone(c.Nodes), min(c.Rate, 4000/float64(len(slots)))
	})
	if expires {
		l.Retain(history.Policy{Claims: 200, AtLeast: 10 * time.Second, Step: time.Second, KeepCount: 2, Grace: 10 * time.Second}, 0)
	}
	var absences []absence
	refill := func(machine int, slots []int, from history.Time) {
		install(machine, slots)
		for _, slot := range slots {
			absences = append(absences, absence{l.Nodes[slot].Name, from, history.Now()})
		}
	}
	for machine := 1; machine <= 3; machine++ {
		began := time.Now()
		for group := range slices.Chunk(slots, atOnce) {
			time.Sleep(time.Second)
			from := history.Now()
			l.Vanish(group...)
			refill(machine, group, from)
		}
		t.Logf("machine %d of every slot took %v, and the horizon is %v", machine, time.Since(began), get[object](agentOf(t, l, 0, 0), "/v1/status")["horizon"])
	}
	from := history.Now()
	l.Vanish(slots...)
	time.Sleep(10 * time.Second)
	status := func() object { return get[object](agentOf(t, l, 0, 0), "/v1/status") }
	s := status()
	same(t, "the lab", fmt.Sprint(s["connected"], s["roster"], s["ephemeral_slots"], s["ephemeral_running"], s["warnings"]), fmt.Sprint(6, 6, len(slots), 0, []any{}))
	eventually(t, "a cut with every slot empty", func() bool { return !expires || status()["horizon"] != s["horizon"] })
	for group := range slices.Chunk(slots, atOnce) { // so that the audit can cover every slot
		refill(4, group, from)
	}

	report := run.check()
	same(t, "the 202s that were lost", report.LostWithDisk, 0)
	for _, r := range report.Refusals {
		if r.IsRead() && !slices.ContainsFunc(absences, func(a absence) bool { return a.excuses(r) }) {
			t.Errorf("a healthy node refused: %v", r)
		}
	}
}

func TestAnEphemeralNodeAnswersByThePermanentDisksThatHaveAClaim(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	slot := l.Enrol(1, "--ephemeral")[0]
	l.Start(slot)
	l.AwaitReady(slot)
	a := agentOf(t, l, slot, 0)
	stored := a.publishAs(httpapi.Stored, observation("two"))
	get[object](a, "/v1/claims/"+stored.ID+"?fresh=true")
	l.Kill(1)
	local := a.publishAs(httpapi.Local, observation("one"))
	l.Kill(0)

	request := observation("none")
	request.At = time.Now().Format(time.RFC3339Nano)
	for _, call := range []struct {
		code       int
		path, kind string
		body       any
	}{
		{http.StatusServiceUnavailable, "/v1/claims", "unkept", request},
		{http.StatusOK, "/v1/claims/batch", "unkept", object{"claims": []any{request}}},
		{http.StatusServiceUnavailable, "/v1/records", "unkept", object{"records": []string{}}},
		{http.StatusForbidden, "/v1/blocks", "ephemeral", nil},
		{http.StatusForbidden, "/v1/restored", "ephemeral", nil},
	} {
		reply := a.call(call.code, http.MethodPost, call.path, call.body, nil)
		same(t, call.path+" is refused as "+call.kind, strings.Contains(string(reply.Body), "urn:echomem:"+call.kind), true)
	}

	l.Kill(slot)
	l.Wipe(slot)
	l.Start(l.All()...)
	l.AwaitAgreed(l.All()...)
	get[object](a, "/v1/claims/"+local.ID)
	a.publishAs(httpapi.Stored, request)
}

func TestCommandsTellEmptySlotsFromDeadNodes(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	authority := "--authority=" + filepath.Join(l.Dir, "authority.key")
	slot := l.Enrol(1, "--ephemeral")[0]
	l.Start(slot)
	l.AwaitReady(slot)
	l.Kill(l.All()...)
	l.Start(0)
	l.AwaitReady(0)

	same(t, "the silent nodes", string(l.MustRun(l.Nodes[0].As(0), "retire", "--unreachable")), "No node is silent.\n")
	wantRefusal(t, l, 0, "no permanent node", "retire", "n0000", authority)
	wantRefusal(t, l, 0, "is permanent", "enrol", "node", "n0000", "--ephemeral", "--agents", "a", "--replace", "--out", t.TempDir(), authority)
	wantRefusal(t, l, 0, "cannot stand for the lab", "serve", "--dir", l.NodeDir(slot), "--assume-ready")
	l.Administer(0, "enrol", "node", "spot", "--ephemeral", "--agents", "spot-a")
	wantRefusal(t, l, 0, "give --peer", "serve", "--dir", filepath.Join(l.Dir, "nodes", "spot"))
	wantRefusal(t, l, 0, "of one machine", "serve", "--dir", filepath.Join(l.Dir, "nodes", "spot"), "--peer", "0.0.0.0")
}

func TestAnUpgradeWaitsOnlyForTheSlotsThatAreFilled(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	later := fromTheFuture(t)
	r := &roller{lab.Up(t, lab.Plan{Nodes: 2}), t, map[string][]checker.Period{}}
	slot := r.Enrol(1, "--ephemeral")[0]
	r.Start(slot)
	r.AwaitReady(slot)
	r.roll(later, 0, 1)
	r.awaitHeldBackBy(slot)
	r.Kill(slot)
	r.awaitHeldBackBy()
	r.Finalize(0)
	r.Wipe(slot)
	r.wantStops(lab.Binary(t), slot, "too old")
	r.Start(slot)
	r.AwaitReady(slot)
	same(t, "the level", levelOf(agentOf(t, r.Lab, slot, 0)), level(t)+1)
}
