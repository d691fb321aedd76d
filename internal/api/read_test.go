package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestRootsAndComparisons(t *testing.T) {
	n := newTestNode(t)
	first, again := n.publish(n.ann, observe("s", "v")).ID, n.publish(n.ann, observe("s", "v")).ID
	second := n.publish(n.bob, observe("s", "v")).ID
	echo := n.publish(n.cat, relay(first)).ID
	all := n.publish(n.cat, derive("summary", "v", echo, again, second)).ID

	roots := must(n.ann.Roots(t.Context(), all))
	if roots.Count != 2 || roots.Roots != 3 || len(roots.Witnesses) != 2 || !slices.Contains(roots.Witnesses, client.Witness{Origin: "bob", ID: second}) {
		t.Errorf("got %+v", roots)
	}
	for b, want := range map[string]string{
		echo:   `{"shared":1,"only_a":0,"only_b":0,"new_origins":0,"relation":"echo"}`,
		again:  `{"shared":0,"only_a":1,"only_b":1,"new_origins":0,"relation":"same_origin"}`,
		second: `{"shared":0,"only_a":1,"only_b":1,"new_origins":1,"relation":"independent"}`,
		all:    `{"shared":1,"only_a":0,"only_b":2,"new_origins":1,"relation":"overlapping"}`,
	} {
		wantFields(t, n.get("/v1/compare?a="+first+"&b="+b), 200, want)
	}

	block := must(n.ann.Block(t.Context(), all))
	equal(t, "the payload's hash", fmt.Sprintf("%x", sha256.Sum256(block.Payload)), all[17:])
	equal(t, "the signature's length", len(block.Signature), 64)
}

func TestPastTheDeadlineThereIsNoNumber(t *testing.T) {
	equal(t, "status", refusalOf(fmt.Errorf("sweep: %w", context.DeadlineExceeded)).Status, 503)
}

func TestBadReadsNameTheParameter(t *testing.T) {
	n := newTestNode(t)
	held := n.publish(n.ann, observe("s", "v")).ID
	for path, field := range map[string]string{
		"/v1/claims/nonsense":          "id",
		"/v1/findings/nonsense":        "id",
		"/v1/compare?a=" + held:        "b",
		"/v1/compare?b=x&a=" + held:    "b",
		"/v1/claims?limit=0":           "limit",
		"/v1/claims?limit=1001":        "limit",
		"/v1/claims?status=stored":     "status",
		"/v1/claims?finding=x":         "finding",
		"/v1/claims?since=yesterday":   "since",
		"/v1/claims?after=!":           "after",
		"/v1/findings?after=!":         "after",
		"/v1/ids?after=!":              "after",
		"/v1/findings?min_count=many":  "min_count",
		"/v1/findings?min_count=-1":    "min_count",
		"/v1/findings?mincount=2":      "mincount",
		"/v1/findings?subject=100%":    "query",
		"/v1/findings?subject=+":       "subject",
		"/v1/findings?limit=1&limit=2": "limit",
		"/v1/findings?stale=perhaps":   "stale",
		"/v1/status?before=now":        "before",
		"/v1/watch":                    "min_count",
		"/v1/watch?min_count=0":        "min_count",

		"/v1/claims?until=1970-01-01T00:00:00Z": "until",
	} {
		wantProblem(t, n.get(path), 422, field)
	}
	for _, suffix := range []string{"", "/block", "/roots", "/explain"} {
		wantProblem(t, n.get("/v1/claims/"+absentID(1)+suffix), 404, "id")
	}
	wantProblem(t, n.get("/v1/compare?a="+held+"&b="+absentID(1)), 404, "b")
	wantProblem(t, n.get("/v1/findings/"+claim.FindingID{}.String()), 404, "id")
}

func TestFindings(t *testing.T) {
	n := newTestNode(t)
	const subject = "caf\u00e9 & 100%;"
	first := n.publish(n.ann, observe(subject, "bad"))
	second := n.publish(n.bob, observe(subject, "BAD"))
	n.publish(n.cat, relay(first.ID))
	n.publish(n.cat, observe(subject, "fine"))
	n.publish(n.cat, derive("summary", "bad", first.ID))

	page := n.get("/v1/findings?verdict=+Bad&subject=" + url.QueryEscape(" cafe\u0301 & 100%;"))
	finding := fmt.Sprintf(`"id":%q,"subject":%q,"verdict":"bad","body":"","count":2,"joined_count":2,"joined_open_count":2,"open_count":2,"cited":2,"claims":3,"relays":1,"nodes":1,"copies":0,"methods":0,"first_at":%s,"last_at":%s`,
		first.Finding, subject, toJSON(first.At), toJSON(second.At))
	wantFields(t, page, 200, `{"findings":[{`+finding+`}],"next":null,"connected":2,"roster":3}`)
	must(time.Parse(time.RFC3339, page.json["synced_at"].(string)))
	wantFields(t, n.get("/v1/findings/"+first.Finding), 200, `{`+finding+`}`)
	equal(t, "witnesses", len(must(n.ann.Finding(t.Context(), first.Finding)).Witnesses), 2)
	wantFields(t, n.get("/v1/findings?subject=none&min_count=0"), 200, `{"findings":[]}`)

	for query, want := range map[client.FindingQuery]int{
		{}: 3, {Subject: subject}: 2, {Prefix: "cafe\u0301 "}: 2, {Prefix: "sum "}: 0, {Verdict: "bad"}: 2,
		{MinCount: 1}: 2, {MinCount: 2}: 1, {MinCited: 1}: 3, {Subject: subject, MinCount: 2}: 1,
	} {
		query.Limit = 1
		ids := map[string]bool{}
		for f, err := range n.ann.AllFindings(t.Context(), query) {
			ids[must(f, err).ID] = true
		}
		equal(t, fmt.Sprintf("%+v", query), len(ids), want)
	}
}

func TestClaimsAndIDsArePaged(t *testing.T) {
	n := newTestNode(t)
	start := time.Unix(1e9, 0)
	var claims []client.Claim
	for i := range 6 {
		request := observe(fmt.Sprint(i%3), "v")
		request.At = start.Add(time.Duration(i) * time.Second)
		claims = append(claims, n.publish([]*client.Client{n.ann, n.bob}[i%2], request))
	}
	position := func(id string) int { return slices.IndexFunc(claims, func(c client.Claim) bool { return c.ID == id }) }
	for query, want := range map[client.ClaimQuery]string{
		{}: "[0 1 2 3 4 5]", {Agent: "bob"}: "[1 3 5]", {Agent: "nobody"}: "[]",
		{Finding: claims[1].Finding}:                   "[1 4]",
		{Finding: claims[1].Finding, Agent: "ann"}:     "[4]",
		{Finding: claim.FindingID{}.String()}:          "[]",
		{Since: claims[2].At, Until: claims[4].At}:     "[2 3]",
		{Since: time.Unix(-5, 0), Until: claims[1].At}: "[0]",
	} {
		query.Limit = 2
		var got []int
		for c, err := range n.ann.AllClaims(t.Context(), query) {
			got = append(got, position(must(c, err).ID))
		}
		equal(t, fmt.Sprintf("%+v", query), fmt.Sprint(got), want)
	}
	wantFields(t, n.get("/v1/claims?limit=6"), 200, `{"next":null}`)
	wantFields(t, n.get("/v1/findings?limit=3"), 200, `{"next":null}`)
	wantFields(t, n.get("/v1/ids?limit=2"), 200, fmt.Sprintf(`{"ids":[%q,%q],"next":%[2]q}`, claims[0].ID, claims[1].ID))
	wantFields(t, n.get("/v1/ids?limit=1&after="+claims[4].ID), 200, fmt.Sprintf(`{"ids":[%q],"next":null}`, claims[5].ID))
}

func TestExplanations(t *testing.T) {
	n := newTestNode(t)
	hash := strings.Repeat("1", 64)
	first := n.publish(n.ann, observe("s", "bad", client.Evidence{URI: "a", SHA256: hash}, client.Evidence{URI: "a"}))
	n.publish(n.bob, observe("s", "bad", client.Evidence{URI: "b", SHA256: hash}))
	echo := n.publish(n.cat, relay(first.ID))
	rival := n.publish(n.cat, observe("s", "fine"))

	e := must(n.ann.ExplainFinding(t.Context(), first.Finding))
	if e.Count != 2 || len(e.Witnesses) != 2 || e.Echoes != 1 || e.More || !e.Partial() || len(e.Rivals) != 1 || e.Rivals[0].ID != rival.Finding {
		t.Errorf("got %+v", e)
	}
	equal(t, "shared evidence", toJSON(e.SharedEvidence), fmt.Sprintf(`[{"sha256":%q,"origins":["ann","bob"]}]`, hash))

	e = must(n.ann.ExplainClaim(t.Context(), echo.ID))
	if e.Claim.ID != echo.ID || e.Count != 1 || e.Finding.Count != 2 || e.Witnesses[0].ID != first.ID || len(e.SharedEvidence) != 0 {
		t.Errorf("got %+v", e)
	}
}

func TestCatchingUp(t *testing.T) {
	n := newTestNode(t)
	n.mesh.catchingUp.Store(true)
	reply := n.post("/v1/claims", plainObservation)
	wantFields(t, reply, 201, `{"status":"stored","count":null}`)
	if text := n.post("/v1/claims/batch?stale=true", `{"claims":[`+plainObservation+`]}`).text; strings.Contains(text, `"count"`) || !strings.Contains(text, "stored") {
		t.Errorf("got %s", text)
	}
	id, finding := reply.json["id"].(string), reply.json["finding"].(string)
	for _, path := range []string{
		"claims/" + id + "?", "claims/" + id + "/block?", "claims/" + id + "/roots?", "claims/" + id + "/explain?",
		"compare?a=" + id + "&b=" + id + "&", "claims?", "ids?", "blocks?",
		"findings?", "findings/" + finding + "?", "findings/" + finding + "/explain?",
	} {
		wantProblem(t, n.get("/v1/"+path), 503, "")
		wantProblem(t, n.get("/v1/"+path+"stale=false"), 503, "")
		equal(t, path, n.get("/v1/"+path+"stale=true").status, 200)
	}
	for _, path := range []string{"/v1/claims/" + absentID(1), "/v1/feed", "/v1/watch?min_count=1"} {
		wantProblem(t, n.get(path), 503, "")
	}
	wantFields(t, n.get("/v1/status"), 200, `{"state":"catching_up","claims":2}`)
	wantFields(t, n.get("/healthz"), 200, `{"state":"catching_up"}`)
}

func TestSearchAndItsFilters(t *testing.T) {
	n := newTestNode(t)
	n.publish(n.ann, observe("CVE-2031-0042 in libpng", "bad", client.Evidence{URI: "s3://1"}))
	twice := n.publish(n.bob, observe("CVE-2031-0042 in libpng", "bad", client.Evidence{URI: "s3://2"}))
	n.publish(n.cat, relay(twice.ID))
	once := n.publish(n.ann, observe("libPNG read_row 0042", "bad"))
	n.publish(n.ann, observe("zlib 0042", "bad"))
	ids := func(q client.FindingQuery) string {
		return toJSON(mapped(must(n.ann.Findings(t.Context(), q)).Findings, func(f client.Finding) string { return f.ID }))
	}
	equal(t, "two words", ids(client.FindingQuery{Search: "0042 Png"}), toJSON([]string{once.Finding, twice.Finding}))
	equal(t, "by count", ids(client.FindingQuery{Search: "png", ByCount: true}), toJSON([]string{twice.Finding, once.Finding}))
	equal(t, "since", ids(client.FindingQuery{Search: "png", Since: once.At}), toJSON([]string{once.Finding}))
	equal(t, "on two nodes", ids(client.FindingQuery{MinNodes: 2}), "[]")
	wantProblem(t, n.get("/v1/findings?sort=size"), 422, "sort")
	evidence := must(n.ann.Evidence(t.Context(), twice.Finding, "", "")).Evidence
	if len(evidence) != 2 || evidence[1] != (client.GivenEvidence{Evidence: client.Evidence{URI: "s3://2"}, Claim: twice.ID, Origin: "bob"}) {
		t.Errorf("the evidence: %+v", evidence)
	}
}

func TestEvidenceIsFoundByItsEnding(t *testing.T) {
	n := newTestNode(t)
	hash, long := strings.Repeat("ab", 32), "s3://"+strings.Repeat("deep/", 30)+"log"
	given := []client.Evidence{{URI: "a", SHA256: hash}, {URI: " blobs/" + strings.ToUpper(hash) + " "}, {URI: long}, {URI: long + ".1"}}
	seen := must(n.ann.Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "s", Verdict: "v", Evidence: given}))
	for like, want := range map[string][]client.Evidence{"": given, hash: given[:2], "mine/" + hash: given[:2], long: given[2:3], "A": given[:1], "log": nil} {
		var got []client.Evidence
		for _, e := range must(n.ann.Evidence(t.Context(), seen.Finding, like, "")).Evidence {
			got = append(got, e.Evidence)
		}
		equal(t, "like "+like, toJSON(got), toJSON(want))
	}
}
