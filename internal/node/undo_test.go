package node_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/tools/backup"
	"tallowreach.example/echomem/internal/tools/notify"
)

// These open what testdata/record-undo.sh recorded.

func TestADropThatAReleaseCouldUndoLosesNothing(t *testing.T) {
	eachRecording(t, "undoable", func(r release) {
		var all []client.Claim
		r.must(json.Unmarshal(r.file("claims.json"), &all))
		api, stop := r.serve()
		defer stop()
		admin, err := cluster.NewAdmin(filepath.Join(r.lab.Dir, cluster.AuthorityFile), api)
		r.must(err)
		_, err = admin.Retain(r.Context(), client.Retention{})
		r.must(err)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			status, err := api.Status(r.Context())
			r.must(err)
			if status.State == client.Ready && status.Claims == uint64(len(all)) {
				break
			}
			if time.Now().After(deadline) {
				r.Fatalf("the node is %s, with %d claims of %d", status.State, status.Claims, len(all))
			}
		}
		r.sameClaims("claims.json", "")
		r.sameClaims("pending.json", "&status=pending")
		r.sameList("findings", "findings.json", "")
	})
}

func TestAReleasedExportKeepsItsVoidsAndWithholdings(t *testing.T) {
	eachRecording(t, "undoable", func(r release) {
		r.reinstall()
		defer run(r.T, node.Options{Dir: r.nodeDir(), AssumeReady: true})()
		api := r.operator()
		_, err := backup.Restore(r.Context(), api, bytes.NewReader(r.file("export")), func(int64, int64) {}, func(line int, cause string) {
			r.Errorf("line %d: %s", line, cause)
		})
		r.must(err)
		r.sameClaims("exported.json", "&stale=true")
	})
}

func TestAReleasedPagerReportsOnlyWhatIsNew(t *testing.T) {
	eachRecording(t, "undoable", func(r release) {
		api, stop := r.serve()
		defer stop()
		for agent := range 2 {
			_, err := r.lab.Nodes[0].Client(agent).Publish(r.Context(), client.Request{Kind: client.Observe, Subject: "new", Verdict: "crashes"})
			r.must(err)
		}
		var got notify.Report
		keep := func(report notify.Report) error {
			got = report
			return nil
		}
		p := notify.Pager{Node: api, Threshold: client.Threshold{MinCount: 2}, Limit: 1, Deliver: keep, Waiting: func(error) {}}
		r.must(p.Run(r.Context(), filepath.Join(r.dir, "pager.state")))
		if got.Subject != "new" || got.Number != 4 {
			r.Errorf("after the three reports of the release came %+v", got)
		}
	})
}
