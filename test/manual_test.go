//go:build linux

package test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// firstColumn returns the quoted names in the first column of the tables and lists under a heading of the manual.
func firstColumn(t *testing.T, page, heading string) (names []string) {
	text, err := os.ReadFile("../docs/" + page)
	must(t, err)
	_, section, _ := strings.Cut(string(text), heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, cell := range regexp.MustCompile(`(?m)^(\| [^|]+|- \S+)`).FindAllString(section, -1) {
		for _, name := range regexp.MustCompile("`([a-z_]+)").FindAllStringSubmatch(cell, -1) {
			names = append(names, name[1])
		}
	}
	if len(names) == 0 {
		t.Fatalf("%s has no table under %q", page, heading)
	}
	return names
}

func (a agent) raw(method, path, body string) httpapi.Reply {
	a.t.Helper()
	reply, err := a.Raw(a.t.Context(), method, path, strings.NewReader(body))
	must(a.t, err)
	return reply
}

func TestTheNodeGivesEveryListedFieldAndMetric(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 2, Init: []string{"--zones", "east,west"}})
	port := fmt.Sprint("127.0.0.1:", lab.FreePorts(t, 1))
	l.Set(0, "metrics = '"+port+"'")
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	a := agentOf(t, l, 0, 0)
	id := a.publish(observation("x")).ID
	a.call(http.StatusNotFound, http.MethodGet, "/v1/claims/"+inventedID(1), nil, nil)
	a.call(http.StatusUnprocessableEntity, http.MethodPost, "/v1/claims", object{}, nil)

	for _, field := range append(firstColumn(t, "reference/fields.md", "### Status"), firstColumn(t, "reference/fields.md", "### Common fields")...) {
		if field != "far_horizon" && field != "read_only" && field != "reason" && field != "uplink" && field != "second_uplink" &&
			field != "own_time" && field != "refilling_since" && field != "reached" && field != "catch_up" && field != "stand_in" && field != "via" { // absent where they do not apply
			wantFields(t, get[any](a, "/v1/status"), field)
		}
	}
	roster := get[object](a, "/v1/roster")
	wantFields(t, roster, "nodes off_roster")
	wantFields(t, roster["nodes"].([]any)[0], "name peer host state version agents")
	busiest := get[object](a, "/v1/agents")
	wantFields(t, busiest, "agents recent_seconds")
	wantFields(t, busiest["agents"].([]any)[0], "name node claims bytes recent_claims recent_bytes")
	wantFields(t, get[any](a, "/v1/records"), "records")
	wantFields(t, get[any](a, "/v1/preview/retain?claims=1"), "horizon claims bytes kept kept_old holders")

	scraper := agent{httpapi.Client{Base: "http://" + port, Token: a.Token}, t, ""}
	metrics := scraper.call(http.StatusOK, http.MethodGet, "/metrics", nil, nil).Body
	for _, name := range firstColumn(t, "reference/metrics.md", "# Metrics") {
		if !regexp.MustCompile(`(?m)^echomem_` + name + `(_count)?[ {]`).Match(metrics) {
			t.Errorf("no metric echomem_%s", name)
		}
	}
	scraper.call(http.StatusOK, http.MethodGet, "/healthz", nil, nil)
	for _, path := range []string{"/", "/openapi.json", "/v1/status", "/v1/claims/" + id, "/debug/pprof/"} {
		scraper.call(http.StatusNotFound, http.MethodGet, path, nil, nil)
	}
}

func TestOddRequestsGetTheListedCodes(t *testing.T) {
	_, agents := oneNode(t)
	a := agents[0]
	const fields = `"kind":"observe","subject":"s","verdict":"v","at":"2020-01-01T00:00:00Z"`
	plain := a.raw(http.MethodPost, "/v1/claims", "{"+fields+"}")
	same(t, "the plain request's code", plain.Code, http.StatusCreated)
	nulls := `,"body":null,"evidence":null,"confidence":null,"parents":null,"run":null,"finding":null,"drop":null`
	same(t, "the reply to nulls", string(a.raw(http.MethodPost, "/v1/claims", "{"+fields+nulls+"}").Body), string(plain.Body))

	for _, c := range []struct {
		code               int
		method, path, body string
	}{
		{400, http.MethodPost, "/v1/claims", "{" + fields},
		{404, http.MethodGet, "/v1/nothing", ""},
		{404, http.MethodGet, "/v1/findings/" + someHash, ""},
		{405, http.MethodDelete, "/v1/claims", ""},
		{409, http.MethodPost, "/v1/claims?missing=refuse", `{"kind":"relay","parents":["` + inventedID(1) + `"]}`},
		{413, http.MethodPost, "/v1/claims", "{" + fields + strings.Repeat(" ", 4<<20) + "}"},
		{413, http.MethodPost, "/v1/records", "{" + strings.Repeat(" ", 16<<20) + "}"},
		{422, http.MethodPost, "/v1/claims", "{" + fields + `,"subject":"t"}`},
		{422, http.MethodPost, "/v1/claims", "{" + fields + `,"body":"\ud800"}`},
		{422, http.MethodGet, "/v1/findings?limit=1&limit=2", ""},
		{422, http.MethodGet, "/v1/findings?colour=red", ""},
	} {
		wantProblem(t, a.raw(c.method, c.path, c.body), c.code)
	}
	same(t, "claims", len(a.claimIDs()), 1)
}

func TestTheLogAndTheRecordFilesAreLaidOutAsWritten(t *testing.T) {
	l, agents := oneNode(t)
	agents[0].observeMany("x", 3)
	blocks := agents[0].export()
	l.Stop(0)
	castagnoli, little := crc32.MakeTable(crc32.Castagnoli), binary.LittleEndian

	segments, err := filepath.Glob(filepath.Join(l.DataDir(0), "log", "*.log"))
	must(t, err)
	var number uint32
	_, err = fmt.Sscanf(filepath.Base(segments[0]), "%08d.log", &number)
	must(t, err)
	log, err := os.ReadFile(segments[0])
	must(t, err)
	header := []byte("echomem log\n\x03\x00\x00\x00")
	same(t, "the header", log[:20], little.AppendUint32(header, crc32.Checksum(header, castagnoli)))
	rest, position := log[20:], uint64(number)<<28+20
	for _, block := range blocks {
		entry := rest[:20+little.Uint32(rest[16:])/2]
		same(t, "a checksum", little.Uint32(entry), crc32.Checksum(entry[4:], castagnoli))
		same(t, "a position", little.Uint64(entry[4:]), position)
		same(t, "a signature", entry[20:84], block.Signature)
		same(t, "a payload", entry[84:], block.Payload)
		rest, position = rest[len(entry):], position+76+uint64(len(block.Payload))
	}

	file, err := os.ReadFile(filepath.Join(l.NodeDir(0), "records", "bundled"))
	must(t, err)
	body := file[:len(file)-4]
	same(t, "the records' checksum", binary.BigEndian.Uint32(file[len(body):]), crc32.Checksum(body, castagnoli))
	var records struct {
		Version   int      `cbor:"0,keyasint"`
		Authority []byte   `cbor:"1,keyasint"`
		Records   [][]byte `cbor:"2,keyasint"`
	}
	must(t, cbor.Unmarshal(body, &records))
	same(t, "the version and the key's length", []int{records.Version, len(records.Authority)}, []int{1, 32})
	if enrolment := keyOf(t, l.NodeDir(0), agents[0].name).Enrolment; !bytes.Contains(bytes.Join(records.Records, nil), enrolment) {
		t.Error("an agent's enrolment is not among the records")
	}

	later := []byte("echomem log\n\x07\x00\x00\x00")
	copy(log, little.AppendUint32(later, crc32.Checksum(later, castagnoli)))
	must(t, os.WriteFile(segments[0], log, 0o600))
	if out, err := l.Command(httpapi.Client{}, "verify", "--dir", l.NodeDir(0)).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("version 7")) {
		t.Errorf("a log of version 7 gave %v: %s", err, out)
	}
}

func TestCommandsEscapeTextAndExitAsListed(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	run := func(code int, as httpapi.Client, args ...string) string {
		t.Helper()
		cmd := l.Command(as, args...)
		out, err := cmd.CombinedOutput()
		if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) || cmd.ProcessState.ExitCode() != code {
			t.Errorf("echomem %v: %v, want exit code %d: %s", args, err, code, out)
		}
		return string(out)
	}
	const hostile = "a\x1b[2J\x07\u009b"
	c := a.publish(httpapi.Request{Kind: httpapi.Observe, Subject: hostile, Verdict: hostile, Run: hostile, Body: hostile + "\u202e", Evidence: []httpapi.Evidence{{URI: hostile}}})
	for _, args := range [][]string{{"show", c.ID}, {"show", c.Finding}, {"explain", c.ID}, {"findings", "--wide"}, {"claims"}, {"watch", "--min-count", "1", "--limit", "1"}} {
		if out := run(0, a.Client, args...); strings.ContainsAny(out, "\x1b\x07\u009b\u202e") {
			t.Errorf("echomem %s printed %q", args[0], out)
		}
	}
	run(1, a.Client, "observe")
	run(2, a.Client, "show", inventedID(1))
	run(2, a.Client, "relay", inventedID(1))

	l.Stop(2)
	l.Await("short of a node", func(s httpapi.Status) bool { return s.Connected == 2 }, 0)
	if out := run(0, a.Client, "findings"); !strings.Contains(out, "too high or too low") {
		t.Errorf("no warning of a partial view in %q", out)
	}
	run(3, a.Client, "drain", "--dir", l.NodeDir(0), "--timeout", "1s")
}

// A scanner reports one finding under a new run each night. Months later, another agent imports an old report.
func TestALateCopyOfAnOldRunDoesNotCount(t *testing.T) {
	l, agents := oneNode(t)
	report := func(a agent, night int, at history.Time) httpapi.Claim {
		request := observation("nightly")
		request.Run, request.At = fmt.Sprint("night-", night), at.String()
		return a.publish(request)
	}
	const nights = 20
	for night := range nights {
		report(agents[0], night, history.Now().Add(time.Duration(night-nights)*24*time.Hour))
	}
	finding := report(agents[0], nights, history.Now().Add(time.Minute)).Finding
	l.Retain(history.Policy{Claims: 10, Step: time.Second, KeepCount: 2}, 0)
	pushHorizon(t, l, history.Now(), 0)
	for night := range nights {
		report(agents[1], night, history.Now().Add(time.Minute))
		same(t, fmt.Sprint("the count after a copy of night ", night), agents[0].finding(finding).Count, 1)
	}
}

func TestWithheldBytesLeaveTheDiskWhenTheyExpire(t *testing.T) {
	l, agents := oneNode(t)
	const secret = "hunter2-hunter2"
	leak := observation("leak")
	leak.Body, leak.Evidence = secret, []httpapi.Evidence{{URI: secret}}
	l.Administer(0, "withhold", agents[0].publish(leak).ID)
	onDisk := func() (found bool) {
		must(t, filepath.WalkDir(l.NodeDir(0), func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // a folder, or a file that has just gone, holds nothing
			found = found || bytes.Contains(data, []byte(secret))
			return nil
		}))
		return found
	}
	same(t, "on the disk before it expires", onDisk(), true)
	agents[0].observeMany("with it", 100) // no file is rewritten while under a twentieth of the log is dropped
	l.Retain(history.Policy{Claims: 10, Step: time.Second, KeepCount: 2}, 0)
	pushHorizon(t, l, history.Now(), 0)
	eventually(t, "the bytes to go", func() bool { return !onDisk() })
}
