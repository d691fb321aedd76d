package api

import (
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/publish"
)

func fromFile(run, report string) client.Request {
	return client.Request{Kind: client.Observe, Subject: "s", Verdict: "bad", Run: run, Report: report, Key: run}
}

func TestAClaimShowsItsReportAndItsKeyAsDigests(t *testing.T) {
	n := newTestNode(t)
	named := n.publish(n.ann, fromFile("job", "abc"))
	const abc = "ba7816bf8f01cfea414140de5dae2223" // the start of a well-known SHA-256
	wantFields(t, n.get("/v1/claims/"+n.publish(n.bob, relay(named.ID)).ID), 200, `{"run":"job","report":"`+abc+`"}`)
	copied := n.publish(n.bob, fromFile("abc", ""))
	equal(t, "a copy of the report", fmt.Sprint(copied.Key, " ", copied.Reason), abc+" copied")

	must(n.ann.Retract(t.Context(), named.ID, ""))
	again := n.publish(n.ann, fromFile("abc", ""))
	equal(t, "a repeat", fmt.Sprint(again.ID, again.Retracted, strings.Contains(again.Why, "new key")), fmt.Sprint(named.ID, true, true))
}

func TestAReportAndAKeyAreChecked(t *testing.T) {
	n := newTestNode(t)
	long, passed := strings.Repeat("x", 257), relay(absentID(1))
	passed.Key = "k"
	for field, requests := range map[string][]client.Request{"report": {fromFile("", "r"), fromFile("job", long)}, "key": {passed, fromFile(long, "")}} {
		for _, r := range requests {
			wantProblem(t, n.post("/v1/claims", toJSON(r)), 422, field)
		}
	}
}

func TestOneFileOfOneJobCountsOnceWhenItsFirstImporterRetracts(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.ann, fromFile("job", "file"))
	n.publish(n.bob, fromFile("job", "file"))
	n.publish(n.cat, fromFile("file", ""))
	n.publish(n.cat, fromFile("job", "another file"))
	wantFields(t, n.get("/v1/findings/"+first.Finding), 200, `{"count":1}`)
	must(n.ann.Retract(t.Context(), first.ID, ""))
	wantFields(t, n.get("/v1/findings/"+first.Finding), 200, `{"count":1}`)
}

func TestAMethodIsLowerCased(t *testing.T) {
	n := newTestNode(t)
	request := fromFile("job", "")
	request.Method = "ASan"
	equal(t, "its method", n.publish(n.ann, request).Method, "asan")
}

func TestBuiltAtNeedsAnObservationThatIsNoEarlier(t *testing.T) {
	const observation = `{"kind":"observe","subject":"s","verdict":"bad","at":"2026-03-04T12:00:00Z","built_at":"%s"}`
	const noon = "2026-03-04T12:00:00Z"
	n := newTestNode(t)
	for _, bad := range []string{"2026-03-04T12:00:01Z", "1970-01-01T00:00:00Z", "1969-01-01T00:00:00Z", "yesterday"} {
		wantProblem(t, n.post("/v1/claims", fmt.Sprintf(observation, bad)), 422, "built_at")
	}
	request := fromFile("job", "")
	request.BuiltAt = must(client.ParseTime(noon))
	passed := relay(n.publish(n.ann, request).ID)
	equal(t, "a relay's built_at", n.publish(n.bob, passed).BuiltAt.Equal(request.BuiltAt), true)
	passed.BuiltAt = request.BuiltAt
	wantProblem(t, n.post("/v1/claims", toJSON(passed)), 422, "built_at")
}

func TestBelowItsLevelNoBlockOfVersion8IsImported(t *testing.T) {
	n := newTestNode(t)
	below := n.restartOn(disktest.New())
	must(n.server.Registry.Add(must(n.lab.Authority.RaiseLevel(publish.Version8Level))))
	n.publish(n.ann, observe("plain", "bad"))
	copied := fromFile("job", "")
	copied.Copy = true
	n.publish(n.bob, copied)

	var statuses []client.ClaimStatus
	for _, result := range below.importText(strings.Join(n.exportLines(), "\n")) {
		statuses = append(statuses, result.Status)
	}
	equal(t, "an import", fmt.Sprint(statuses), "[accepted refused]")
}
