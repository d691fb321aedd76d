package node_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/tools/backup"
	"tallowreach.example/echomem/test/lengthy"
)

// release is a copy of what testdata/record-release.sh recorded of one release.
type release struct {
	*testing.T
	dir string
	lab *cluster.Cluster
}

func eachRelease(t *testing.T, test func(r release)) { eachRecording(t, "released", test) }

func eachRecording(t *testing.T, folder string, test func(r release)) {
	lengthy.Test(t)
	recorded, err := filepath.Glob(filepath.Join("testdata", folder, "*"))
	if err != nil || len(recorded) == 0 {
		t.Fatal("no release is recorded", err)
	}
	for _, source := range recorded {
		t.Run(filepath.Base(source), func(t *testing.T) {
			t.Parallel()
			r := release{T: t, dir: t.TempDir()}
			r.must(os.CopyFS(r.dir, os.DirFS(source)))
			port, free, err := cluster.ReservePorts(2)
			r.must(err)
			t.Cleanup(free)
			ports := strings.NewReplacer(":27400", fmt.Sprint(":", port), ":27401", fmt.Sprint(":", port+1))
			for _, name := range []string{"lab/cluster.json", "lab/nodes/n0000/" + node.SettingsFile} {
				r.must(os.WriteFile(filepath.Join(r.dir, name), []byte(ports.Replace(string(r.file(name)))), 0o600))
			}
			r.lab, err = cluster.Load(filepath.Join(r.dir, "lab"))
			r.must(err)
			test(r)
		})
	}
}

func (r release) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r release) file(name string) []byte {
	content, err := os.ReadFile(filepath.Join(r.dir, name))
	r.must(err)
	return content
}

func (r release) nodeDir() string { return r.lab.NodeDir(r.lab.Nodes[0]) }

// reinstall leaves only the node's bundle, so that claims and later records must all come from an export.
func (r release) reinstall() {
	for _, name := range []string{node.DataDir, filepath.Join(node.RecordsDir, "learned"), "flushed", "mesh.state"} {
		r.must(os.RemoveAll(filepath.Join(r.nodeDir(), name)))
	}
}

func (r release) serve() (api *client.Client, stop func()) {
	stop, api = run(r.T, node.Options{Dir: r.nodeDir()}), r.lab.Nodes[0].Client(0, client.RetryFor(time.Minute))
	if _, err := api.Claim(r.Context(), "0"+strings.Repeat("f", 15)+"-"+strings.Repeat("0", 64)); client.StatusCode(err) != http.StatusNotFound {
		r.Fatal("the node is not ready: ", err)
	}
	return api, stop
}

// call bypasses the client, whose types would hide a field that has gone.
func (r release) call(method, path string, body []byte) (reply map[string]any) {
	request, err := http.NewRequestWithContext(r.Context(), method, r.lab.Nodes[0].API+path, bytes.NewReader(body))
	r.must(err)
	request.Header = http.Header{"Authorization": {"Bearer " + r.lab.Nodes[0].Agents[0].Token}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	r.must(err)
	content, err := io.ReadAll(response.Body)
	r.must(err)
	r.must(response.Body.Close())
	r.must(json.Unmarshal(content, &reply))
	return reply
}

// sameClaims requires each field that the release gave, with the same value. It returns how many claims there are.
func (r release) sameClaims(name, query string) int { return r.sameList("claims", name, query) }

func (r release) sameList(list, name, query string) int {
	var want []map[string]any
	r.must(json.Unmarshal(r.file(name), &want))
	var got []any
	for after := ""; ; {
		page := r.call(http.MethodGet, "/v1/"+list+"?limit=1000"+query+after, nil)
		items, _ := page[list].([]any)
		got = append(got, items...)
		next, _ := page["next"].(string)
		if next == "" {
			break
		}
		after = "&after=" + next
	}
	if len(got) != len(want) || len(want) == 0 {
		r.Fatalf("%d %s, where %s has %d", len(got), list, name, len(want))
	}
	for i := range want {
		for field, value := range want[i] {
			now := got[i].(map[string]any)[field]
			if !slices.Contains([]string{"connected", "roster", "synced_at"}, field) && !reflect.DeepEqual(now, value) {
				r.Errorf("%s of %v is %v, and was %v", field, want[i]["id"], now, value)
			}
		}
	}
	return len(want)
}

func (r release) verify(claims int) {
	report, err := node.Verify(r.Context(), r.nodeDir(), slog.New(slog.DiscardHandler), nil)
	if err != nil || len(report.Problems) > 0 || report.Claims != uint64(claims) || report.Pending != 0 {
		r.Errorf("verify gave %+v and %v, for %d claims", report, err, claims)
	}
}

func TestAReleasedNodeOpensWithTheSameClaims(t *testing.T) {
	eachRelease(t, func(r release) {
		_, stop := r.serve()
		claims := r.sameClaims("claims.json", "") + r.sameClaims("pending.json", "&status=pending")
		// The same request still has the id that the pending claims wait for.
		r.call(http.MethodPost, "/v1/claims", r.file("late.json"))
		stop()
		r.verify(claims + 1)
	})
}

// operator returns a client with the operator's token, once the node has made one.
func (r release) operator() *client.Client {
	api := r.lab.Nodes[0].Client(0, client.RetryFor(time.Minute))
	_, err := api.Status(r.Context())
	r.must(err)
	token, err := node.ReadOperatorToken(r.nodeDir())
	r.must(err)
	return api.With(client.Operator(token))
}

func TestAReleasedExportRestoresTheSameClaims(t *testing.T) {
	eachRelease(t, func(r release) {
		r.reinstall()
		stop, api := run(r.T, node.Options{Dir: r.nodeDir()}), r.operator()
		_, err := backup.Restore(r.Context(), api, bytes.NewReader(r.file("export")), func(int64, int64) {}, func(line int, cause string) {
			r.Errorf("line %d: %s", line, cause)
		})
		r.must(err)
		_, err = api.Findings(r.Context(), client.FindingQuery{}) // which waits until the node answers reads
		r.must(err)
		claims := r.sameClaims("claims.json", "")
		stop()
		r.verify(claims)
	})
}
