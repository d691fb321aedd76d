//go:build linux

package test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestAnExportThatExpiryOvertakesIsWholeOrFails(t *testing.T) {
	t.Parallel()
	const claims = 6000
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, requests := agentOf(t, l, 0, 0), observations("old", claims)
	for i := range requests {
		requests[i] = dated(requests[i], 48*time.Hour)
		requests[i].Body = strings.Repeat("more than any socket holds ", 200)
	}
	old := a.batchAs(httpapi.Stored, requests...)
	a.observeMany("young", 20)

	var said strings.Builder
	export := l.Command(a.Client, "export", "-")
	export.Stderr = &said
	out, err := export.StdoutPipe()
	must(t, err)
	must(t, export.Start())
	_, err = out.Read(make([]byte, 1))
	must(t, err)
	retain(l, time.Second, "--claims", "10")
	awaitExpired(t, l, old[claims-1], 0)
	rest, err := io.ReadAll(out)
	must(t, err)
	blocks := bytes.Count(rest, []byte(`"payload"`))
	if export.Wait() == nil {
		same(t, "blocks", blocks, claims+20)
	} else if !strings.Contains(said.String(), "expired") || bytes.Contains(rest, []byte(`"end"`)) {
		t.Errorf("the export failed with %q", said.String())
	}
}

func TestAWatchReportsAFindingThatExpiresAndReturns(t *testing.T) {
	t.Parallel()
	for _, stopped := range []bool{false, true} {
		t.Run(map[bool]string{false: "while it runs", true: "while it is stopped"}[stopped], func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 1})
			ada, bo := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
			first := ada.publish(dated(observation("comes and goes"), 48*time.Hour))
			bo.publish(dated(observation("comes and goes"), 48*time.Hour))
			ada.observeMany("young", 20)

			var reports *bufio.Scanner
			watch := func(flags ...string) (wait func() error) {
				cmd := l.Command(ada.Client, append([]string{"watch", "--json", "--state", filepath.Join(l.Dir, "state")}, flags...)...)
				out, err := cmd.StdoutPipe()
				must(t, err)
				must(t, cmd.Start())
				timeout := time.AfterFunc(lab.Patience, func() { _ = cmd.Process.Kill() })
				t.Cleanup(func() { timeout.Stop() })
				reports = bufio.NewScanner(out)
				return cmd.Wait
			}
			want := func(fell bool, count int) {
				t.Helper()
				var f httpapi.Finding
				if !reports.Scan() {
					t.Fatalf("no report with a count of %d", count)
				}
				must(t, json.Unmarshal(reports.Bytes(), &f))
				same(t, "the report", []any{f.ID, f.Subject, f.Fell, f.Count}, []any{first.Finding, "comes and goes", fell, count})
			}
			wait := watch("--limit", map[bool]string{false: "3", true: "1"}[stopped])
			want(false, 2)
			if stopped {
				must(t, wait())
			}
			retain(l, time.Second, "--claims", "10", "--keep-count", "3")
			awaitExpired(t, l, first.ID, 0)
			if stopped {
				wait = watch("--limit", "2")
			}
			want(true, 0)
			ada.publish(observation("comes and goes"))
			bo.publish(observation("comes and goes"))
			want(false, 2)
			must(t, wait())
		})
	}
}

// A plain stream remembers nothing, so the node must tell it of each fall itself.
func TestAStreamIsToldOfEachFindingThatExpires(t *testing.T) {
	t.Parallel()
	const old = 3000
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a := agentOf(t, l, 0, 0)
	a.observeAgo(48*time.Hour, old)
	a.observeMany("young", 20)
	stream, standing := a.stream(http.StatusOK, "/v1/watch?min_count=1", ""), map[string]bool{}
	for range old + 20 {
		standing[next[httpapi.Finding](t, stream).ID] = true
	}
	retain(l, time.Second, "--claims", "10")
	for range old {
		f := next[httpapi.Finding](t, stream)
		if !f.Fell || f.Count != 0 || !standing[f.ID] || strings.HasPrefix(f.Subject, "young") {
			t.Fatalf("got %+v", f)
		}
		delete(standing, f.ID)
	}
	a.publish(observation("next"))
	same(t, "the next event", next[httpapi.Finding](t, stream).Subject, "next")
}
