package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/progress"
	"tallowreach.example/echomem/internal/release"
)

func TestStatusAndDigest(t *testing.T) {
	a := newTestNode(t)
	b := a.restartOn(disktest.New())
	wantFields(t, a.get("/v1/status"), 200, `{"node":"n0","version":"test","agent":"ann","state":"ready","claims":0,"pending":0,
		"connected":2,"roster":3,"peer_bytes_sent":11,"peer_bytes_received":22}`)
	agree := func(before time.Time) bool {
		return must(a.ann.StatusBefore(t.Context(), before)).Digest == must(b.ann.StatusBefore(t.Context(), before)).Digest
	}
	partsAgree := func() [2]bool {
		x, y := must(a.ann.Status(t.Context())), must(b.ann.Status(t.Context()))
		return [2]bool{x.ClaimsDigest == y.ClaimsDigest, x.MembershipDigest == y.MembershipDigest}
	}
	request := observe("s", "v")
	request.At = time.Unix(1e9, 0)
	a.publish(a.ann, request)
	equal(t, "with a claim apart", agree(time.Time{}), false)
	equal(t, "its parts", partsAgree(), [2]bool{false, true})
	equal(t, "before that claim", agree(request.At), true)
	equal(t, "just after it", agree(request.At.Add(time.Microsecond)), false)
	b.publish(b.ann, request)
	b.publish(b.ann, relay(absentID(1)))
	equal(t, "with a pending claim apart", agree(time.Time{}), true)
	must(a.ann.AddRecords(t.Context(), a.lab.RevokeAgent("cat")))
	equal(t, "with a revocation apart", agree(time.Time{}), false)
	equal(t, "its parts", partsAgree(), [2]bool{true, false})
	must(b.ann.AddRecords(t.Context(), must(a.ann.Records(t.Context()))...))
	equal(t, "with the same records", agree(time.Time{}), true)
}

func TestRecordsAndRoster(t *testing.T) {
	n := newTestNode(t)
	id := n.publish(n.bob, observe("s", "v")).ID
	revocation := n.lab.RevokeAgent("bob")
	equal(t, "first", must(n.ann.AddRecords(t.Context(), revocation)), client.RecordsAdded{Added: 1, Status: client.Stored})
	wantFields(t, n.get("/v1/claims/"+id), 200, `{"count":0,"revoked":true}`)
	wantProblem(t, n.get("/v1/status", "Authorization", "Bearer "+n.keys["bob"].Token), 403, "Authorization")
	n.mesh.alone.Store(true)
	equal(t, "again, alone", must(n.ann.AddRecords(t.Context(), revocation)), client.RecordsAdded{Status: client.Local})
	wantProblem(t, n.post("/v1/records", `{"records":["AAAA"]}`), 422, "records")

	n.lab.AddNode("n1", "")
	must(n.ann.AddRecords(t.Context(), n.lab.Records()...))
	wantFields(t, n.get("/v1/roster"), 200, `{
		"nodes":[{"name":"n0","peer":"127.0.0.1:1","host":"127.0.0.1","feature_level": `+fmt.Sprint(release.Level)+`, "state":"member","version":"(devel)","agents":["ann","cat"]}],
		"off_roster":[{"name":"n1","peer":"","host":"","state":"unannounced","agents":[]}]}`)
}

func TestANameThatKeepsItsPlaceIsAMember(t *testing.T) {
	n := newTestNode(t)
	n.lab.AddNode("n1", "127.0.0.2:1")
	n.lab.AddNode("n1", "")
	must(n.ann.AddRecords(t.Context(), n.lab.Records()...))
	roster := must(n.ann.RosterHealth(t.Context()))
	if len(roster.Nodes) != 2 || roster.Nodes[1].Peer != "127.0.0.2:1" || roster.Nodes[1].Health == "" {
		t.Errorf("got %+v", roster)
	}
	must(n.ann.AddRecords(t.Context(), n.lab.Retire("n1")))
	if roster = must(n.ann.RosterHealth(t.Context())); len(roster.OffRoster) != 1 || roster.OffRoster[0].State != "retired" {
		t.Errorf("once it is retired, got %+v", roster)
	}
}

// documentedCalls returns each method and path in the OpenAPI document, and whether it is said to need a token.
func documentedCalls(n *testNode) map[string]bool {
	calls := map[string]bool{}
	for path, item := range n.get("/openapi.json", "Authorization", "").json["paths"].(map[string]any) {
		for method, operation := range item.(map[string]any) {
			calls[strings.ToUpper(method)+" "+path] = operation.(map[string]any)["security"] != nil
		}
	}
	return calls
}

func TestEveryRouteIsDocumentedAndGuarded(t *testing.T) {
	n := newTestNode(t)
	calls := documentedCalls(n)
	reference := string(must(os.ReadFile("../../docs/reference/api.md"))) + string(must(os.ReadFile("../../docs/reference/fields.md")))
	for call, needsToken := range calls {
		method, path, _ := strings.Cut(call, " ")
		equal(t, call+" needs a token", needsToken, strings.HasPrefix(path, "/v1/"))
		equal(t, call+" is in docs/reference", strings.Contains(reference, "`"+call), true)
		for _, header := range []string{"", "Bearer ", "Bearer wrong", "Basic " + n.keys["ann"].Token} {
			reply := n.do(method, path+"?limit=0", nil, "Authorization", header)
			if needsToken {
				wantProblem(t, reply, 401, "Authorization")
				equal(t, "challenge", reply.header.Get("WWW-Authenticate"), "Bearer")
			} else {
				equal(t, call, reply.status, 200)
			}
		}
	}
	for _, call := range regexp.MustCompile(`(GET|POST|DELETE) /[\w/{}.]*[\w}]`).FindAllString(reference, -1) {
		if _, ok := calls[call]; !ok {
			t.Errorf("%s is in docs/reference, but not in the OpenAPI document", call)
		}
	}
}

func TestOpenAPIReferencesResolve(t *testing.T) {
	document := newTestNode(t).get("/openapi.json")
	schemas := document.json["components"].(map[string]any)["schemas"].(map[string]any)
	references := regexp.MustCompile(`"\$ref":"#/components/schemas/(\w+)"`).FindAllStringSubmatch(document.text, -1)
	for _, reference := range references {
		equal(t, reference[1]+" is defined", schemas[reference[1]] != nil, true)
	}
	equal(t, "there are references", len(references) > 0, true)
	equal(t, "a $schema link", strings.Contains(document.text, "$schema"), false)
	equal(t, "schemas that forbid new fields", strings.Count(document.text, `"additionalProperties":false`), 2)
	equal(t, "required to publish", toJSON(schemas["Request"].(map[string]any)["required"]), `["kind"]`)
}

func TestDrainTakesTheOperatorsTokenWithOrWithoutAnAgents(t *testing.T) {
	n := newTestNode(t)
	wantFields(t, n.do(http.MethodPost, "/v1/drain", nil, operatorHeader, "operator"), 200, `{"drained":true,"holders":["n1","n2"],"reason":null}`)
	n.mesh.alone.Store(true)
	n.mesh.catchingUp.Store(true)
	wantFields(t, n.do(http.MethodPost, "/v1/drain", nil, "Authorization", "", operatorHeader, "operator"), 200, `{"drained":false,"reason":"no peer answers"}`)
	wantProblem(t, n.do(http.MethodPost, "/v1/drain", nil, "Authorization", "", operatorHeader, "guess"), 401, "Authorization")
	wantProblem(t, n.get("/v1/status", "Authorization", "", operatorHeader, "operator"), 401, "Authorization")
}

func TestANodeThatCatchesUpSaysWhyWithoutTheWordReady(t *testing.T) {
	n := newTestNode(t)
	wantFields(t, n.get("/healthz"), 200, `{"state":"ready","reason":null}`)
	n.mesh.catchingUp.Store(true)
	for path, status := range map[string]int{"/healthz": 200, "/v1/status": 200, "/v1/findings": 503, "/v1/feed": 503} {
		reply := n.get(path)
		wantFields(t, reply, status, `{"reason":"it waits for alr*ady-1"}`)
		equal(t, path+" says ready", strings.Contains(reply.text, "ready"), false)
	}
}

func TestUnroutedRequests(t *testing.T) {
	n := newTestNode(t)
	wantProblem(t, n.get("/docs"), 404, "")
	reply := n.do(http.MethodDelete, "/v1/claims", nil)
	wantProblem(t, reply, 405, "")
	equal(t, "Allow", reply.header.Get("Allow"), "GET, POST")

	n.server.Page = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
	equal(t, "the page", n.get("/").status, http.StatusTeapot)
	equal(t, "its files", n.get("/page/app.js").status, http.StatusTeapot)
	wantProblem(t, n.get("/v1/nothing"), 404, "")
	wantProblem(t, n.get("/claims"), 404, "")

	unclean := httptest.NewRecorder()
	n.server.ServeHTTP(unclean, httptest.NewRequest(http.MethodGet, "/v1//status", nil))
	equal(t, "the coverage of a redirect", unclean.Header().Get(client.ConnectedHeader), "2/3")

	down := httptest.NewRecorder()
	Unavailable("the store is being reopened", 3, progress.Report{}).ServeHTTP(down, httptest.NewRequest(http.MethodGet, "/v1/status", nil))
	wantProblem(t, replyOf(down.Result()), 503, "")
}

func TestMetrics(t *testing.T) {
	n := newTestNode(t)
	has := func(lines ...string) {
		t.Helper()
		text := n.get("/metrics", "Authorization", "").text
		for _, line := range lines {
			equal(t, line, strings.Contains(text, "\n"+line), true)
		}
		equal(t, "claim content", strings.Contains(text, "secret"), false)
	}
	n.publish(n.ann, observe("secret", "secret"))
	n.publish(n.ann, relay(absentID(1)))
	n.post("/v1/claims", `{"secret":1}`)
	n.mesh.alone.Store(true)
	n.publish(n.ann, observe("secret", "secret"))
	has("echomem_claims 2", "echomem_pending_claims 1", "echomem_one_copy_claims 7", `echomem_refusals_total{code="422"} 1`,
		`echomem_published_total{status="stored"} 1`, "echomem_peer_sent_bytes_total 11", `echomem_verifier_info{name="`, "echomem_lag_seconds", "echomem_disk_free_bytes")
}

func TestANodeThatIsInSyncWithNobodyHasNoKnownLag(t *testing.T) {
	n := newTestNode(t)
	for want, status := range map[string]mesh.Status{
		"NaN": {Connected: 1, Roster: 3},
		"0":   {Connected: 1, Roster: 1},
		"2":   {Connected: 2, Roster: 3, Lag: 2 * time.Second},
	} {
		n.mesh.status.Store(&status)
		equal(t, "a lag of "+want, strings.Contains(n.get("/metrics").text, "\nechomem_lag_seconds "+want+"\n"), true)
	}
}
