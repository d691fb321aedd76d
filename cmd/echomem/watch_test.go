package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
	"tallowreach.example/echomem/internal/tools/notify"
	"tallowreach.example/echomem/test/lengthy"
)

// pagerLog is what someone who reads every report of a pager knows.
type pagerLog struct {
	counts         map[string]int // of the findings that stand
	reports, falls int
	repeats        int // of a number, which a kill in the middle of a delivery may cause
}

func readPagerLog(t *testing.T, path string) pagerLog {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	log := pagerLog{counts: map[string]int{}}
	var last []byte
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var r notify.Report
		if err := json.Unmarshal(line, &r); err != nil {
			t.Fatalf("%v: %s", err, line)
		}
		if bytes.Equal(line, last) {
			log.repeats++
			continue
		}
		last = line
		count, stood := log.counts[r.ID]
		log.reports++
		if r.Number != uint64(log.reports) || r.Fell && !stood || !r.Fell && stood && count == r.Count {
			t.Fatalf("report %d is no news, or out of turn (it stood: %t, at %d): %s", log.reports, stood, count, line)
		}
		log.counts[r.ID] = r.Count
		if r.Fell {
			delete(log.counts, r.ID)
			log.falls++
		}
	}
	return log
}

func startPager(t *testing.T, node cluster.Node, dir string) (kill func()) {
	t.Helper()
	out, err := os.OpenFile(filepath.Join(dir, "reports"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = out.Close() }()
	var notes bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "echomem", "watch", "--json", "--changes", "--state", filepath.Join(dir, "state"))
	cmd.Env = append(os.Environ(), "ECHOMEM_API="+node.API, "ECHOMEM_TOKEN="+node.Agents[0].Token)
	cmd.Stdout, cmd.Stderr = out, &notes
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		if cmd.ProcessState.Exited() {
			t.Errorf("the pager on %s ended by itself: %s", node.Name, &notes)
		}
	}
}

func TestAPagerThatIsKilledAndMovedKnowsExactlyWhatStands(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab, dir := startLoadLab(t), t.TempDir()
	opts := load.Defaults()
	opts.Rate, opts.Warmup, opts.Duration, opts.Retractions, opts.Runs = 500, 0, 25*time.Second, 0.1, 0.3
	loaded := make(chan struct{})
	go func() {
		defer close(loaded)
		if report, err := load.Run(t.Context(), lab.Nodes, opts); err != nil || report.Wrong > 0 {
			t.Error(report, err)
		}
	}()

	// It stays on a node through several kills, at any stage of a start, and then moves.
	rng, kills := rand.New(rand.NewPCG(1, 1)), 0
	for node := range lab.Nodes {
		for until := time.Now().Add(opts.Duration / 3); time.Now().Before(until); kills++ {
			kill := startPager(t, lab.Nodes[node], dir)
			time.Sleep(time.Duration(rng.Int64N(int64(1500 * time.Millisecond))))
			kill()
		}
	}
	<-loaded
	// These falls happen while no pager runs.
	admin, err := cluster.NewAdmin(filepath.Join(lab.Dir, cluster.AuthorityFile), lab.Nodes[0].Client(0))
	if err == nil {
		_, err = admin.RevokeAgent(t.Context(), "n0001-a3")
	}
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]int{}
	for f, err := range lab.Nodes[0].Client(0).AllFindings(t.Context(), client.FindingQuery{MinCount: 2}) {
		if err != nil {
			t.Fatal(err)
		}
		want[f.ID] = f.Count
	}
	kill := startPager(t, lab.Nodes[0], dir)
	reports := filepath.Join(dir, "reports")
	for deadline := time.Now().Add(scriptWait); !maps.Equal(readPagerLog(t, reports).counts, want) && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
	}
	time.Sleep(time.Second)
	kill()
	log := readPagerLog(t, reports)
	t.Logf("%d kills; %d reports, %d of them falls; %d repeated with their number; %d findings stand", kills, log.reports, log.falls, log.repeats, len(want))
	if !maps.Equal(log.counts, want) || log.falls == 0 || len(want) == 0 {
		t.Errorf("the pager knows of %d findings, and they or their counts are not the node's", len(log.counts))
	}
}
