//go:build linux

package test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// oneNode starts a one-node lab with five agents.
func oneNode(t *testing.T) (*lab.Lab, []agent) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1, Quick: true})
	return l, agentsOf(t, l, 0)
}

func with(base object, name string, value any) object {
	changed := maps.Clone(base)
	changed[name] = value
	if value == nil {
		delete(changed, name)
	}
	return changed
}

var someHash = strings.Repeat("ab", 32)

func TestIDs(t *testing.T) {
	_, agents := oneNode(t)
	a := agents[0]
	request := observation("libfoo")
	request.At = "2026-03-01T14:00:00.1234567+02:00"
	root := a.publish(request)
	at := time.Date(2026, 3, 1, 12, 0, 0, 123456000, time.UTC)
	same(t, "at, to the microsecond", instant(t, root.At), at)
	same(t, "form", regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{64}$`).MatchString(root.ID), true)

	block := get[httpapi.Block](a, "/v1/claims/"+root.ID+"/block")
	same(t, "id", root.ID, fmt.Sprintf("%016x-%x", at.UnixMicro(), sha256.Sum256(block.Payload)))
	same(t, "the block's id", block.ID, root.ID)
	var payload any
	must(t, cbor.Unmarshal(block.Payload, &payload))
	same(t, "the payload in deterministic CBOR", canonical(t, payload), block.Payload)

	same(t, "a retry's id", a.publish(request).ID, root.ID)
	same(t, "another agent's id is the same", agents[1].publish(request).ID == root.ID, false)

	early := relayOf(root.ID)
	early.At = "1970-01-01T00:00:00Z"
	relay := a.publish(early)
	same(t, "clock of a relay dated before its parent", relay.ID[:16], fmt.Sprintf("%016x", at.UnixMicro()+1))
	same(t, "its at", instant(t, relay.At), time.Unix(0, 0).UTC())
	same(t, "it repeats its parent's subject", strings.Contains(string(get[httpapi.Block](a, "/v1/claims/"+relay.ID+"/block").Payload), "libfoo"), false)

	one, other := derivation("s", root.ID, relay.ID), derivation("s", relay.ID, root.ID, relay.ID)
	one.At, other.At = request.At, request.At
	same(t, "id with parents reordered and repeated", a.publish(other).ID, a.publish(one).ID)

	before := time.Now().Truncate(time.Microsecond)
	if now := instant(t, a.publish(observation("now")).At); now.Before(before) || now.After(time.Now()) {
		t.Errorf("at defaults to %v, want now", now)
	}
}

func canonical(t testing.TB, value any) []byte {
	mode, err := cbor.CoreDetEncOptions().EncMode()
	must(t, err)
	data, err := mode.Marshal(value)
	must(t, err)
	return data
}

func TestTextIsNormalised(t *testing.T) {
	_, agents := oneNode(t)
	body := " e\u0301 \r\n\x00<b>\u2028\U0001F41B\t"
	c := agents[0].publish(object{"kind": "observe", "subject": " \tCafe\u0301 \n", "verdict": " FIXED-BY:E\u0301 ", "body": body, "confidence": 0.123449})
	for _, shown := range []httpapi.Claim{c, agents[1].claim(c.ID)} {
		same(t, "text", []string{shown.Subject, shown.Verdict, shown.Body}, []string{"Caf\u00e9", "fixed-by:\u00e9", body})
		same(t, "confidence", shown.Confidence, new(0.1234))
	}
	twin := agents[1].publish(object{"kind": "observe", "subject": "Caf\u00e9", "verdict": "fixed-by:\u00e9", "body": "other words"})
	same(t, "finding", twin.Finding, c.Finding)
	same(t, "its count", agents[0].finding(c.Finding).Count, 2)
	same(t, "findings by the subject as it was typed", len(agents[0].list("/v1/findings", "subject", " Cafe\u0301").Findings), 1)
}

func TestLimitsAreInclusive(t *testing.T) {
	_, agents := oneNode(t)
	a := agents[0]
	request := derivation(strings.Repeat("s", 1024), a.observeMany("root", 1024)...)
	request.Verdict, request.Body = strings.Repeat("v", 256), strings.Repeat("\x01", 64<<10)
	request.Evidence = slices.Repeat([]httpapi.Evidence{{URI: "file:///a"}, {SHA256: someHash}}, 32)
	request.At = time.Now().Add(9 * time.Minute).Format(time.RFC3339)
	c := a.claim(a.publish(request).ID)
	same(t, "text", []string{c.Subject, c.Verdict, c.Body}, []string{request.Subject, request.Verdict, request.Body})
	same(t, "evidence", c.Evidence, request.Evidence)
	same(t, "parents", sorted(c.Parents...), sorted(request.Parents...))
	for _, confidence := range []float64{0, 1} {
		same(t, "confidence", a.publish(object{"kind": "observe", "subject": "s", "body": "b", "confidence": confidence}).Confidence, &confidence)
	}
	repeated := relayOf(c.ID)
	repeated.Parents = append(repeated.Parents, c.ID)
	same(t, "a relay's repeated parent", a.publish(repeated).Parents, []string{c.ID})
}

func TestBadRequestsNameTheFieldAndChangeNothing(t *testing.T) {
	l, agents := oneNode(t)
	a := agents[0]
	roots := a.observeMany("root", 1025)
	observe := object{"kind": "observe", "subject": "s", "verdict": "v"}
	relay := object{"kind": "relay", "parents": roots[:1]}
	derive := object{"kind": "derive", "subject": "s", "verdict": "v", "parents": roots[:2]}
	evidence := []object{{"uri": "file:///a"}}
	before := l.Status(0)
	for _, c := range []struct {
		base   object
		field  string
		values []any // nil leaves the field out
	}{
		{observe, "kind", []any{nil, "", "rumour", 1}},
		{relay, "kind", []any{nil}},
		{observe, "colour", []any{"red"}},
		{observe, "parents", []any{roots[:1]}},
		{relay, "parents", []any{nil, []string{}, roots[:2], []string{"nonsense"}, []string{strings.ToUpper(inventedID(171))}, roots[0]}},
		{derive, "parents", []any{nil, []string{}, roots, []string{"ffffffffffffffff-" + someHash}}},
		{observe, "subject", []any{nil, "", " \t", strings.Repeat("s", 1025), strings.Repeat("\u00e9", 513), 7}},
		{derive, "subject", []any{nil}},
		{observe, "verdict", []any{strings.Repeat("v", 257), strings.Repeat("\u00e9", 129)}},
		{observe, "body", []any{strings.Repeat("b", 64<<10+1)}},
		{with(observe, "verdict", nil), "body", []any{nil, ""}},
		{with(derive, "verdict", " "), "body", []any{nil}},
		{observe, "evidence", []any{slices.Repeat(evidence, 65), []object{{}}, []object{{"sha256": "abc"}}, []object{{"uri": "u", "size": 1}}}},
		{observe, "confidence", []any{-0.01, 1.01, "high"}},
		{observe, "drop", []any{[]string{"body"}}},
		{derive, "drop", []any{[]string{"body"}}},
		{relay, "drop", []any{[]string{"subject"}, []string{"evidence:-1"}, []string{"evidence:x"}}},
		{observe, "at", []any{"yesterday", "2026-01-01", "1969-12-31T23:59:59Z", time.Now().Add(11 * time.Minute).Format(time.RFC3339), 5}},
		{relay, "subject", []any{"s"}},
		{relay, "verdict", []any{"v"}},
		{relay, "body", []any{"b"}},
		{relay, "evidence", []any{evidence}},
		{relay, "asserted_by", []any{a.name}},
		{relay, "observed_at", []any{"2026-01-01T00:00:00Z"}},
	} {
		for i, value := range c.values {
			t.Run(fmt.Sprint(c.base["kind"], " ", c.field, " ", i), func(t *testing.T) {
				reply := agent{a.Client, t, a.name}.try(http.MethodPost, "/v1/claims", with(c.base, c.field, value), nil)
				wantProblem(t, reply, http.StatusUnprocessableEntity, c.field)
			})
		}
	}
	for _, body := range []string{"", "{", "[]", "null", `{"kind":"observe","subject":"s","body":"` + "\xff" + `"}`} {
		reply, err := a.Raw(t.Context(), http.MethodPost, "/v1/claims", strings.NewReader(body))
		must(t, err)
		if reply.Code/100 != 4 {
			t.Errorf("the body %q: got %v, want a refusal", body, reply)
		}
		wantProblem(t, reply, reply.Code)
	}
	same(t, "status", l.Status(0), before)
}

func TestEveryCallNeedsAToken(t *testing.T) {
	_, agents := oneNode(t)
	const secret = "an-undisclosed-subject"
	c := agents[3].publish(observation(secret))
	same(t, "signer", c.Agent, agents[3].name)
	calls := []string{
		"POST /v1/claims", "POST /v1/claims/batch", "GET /v1/claims/{id}", "GET /v1/claims/{id}/block", "GET /v1/claims/{id}/roots",
		"GET /v1/compare", "GET /v1/findings", "GET /v1/findings/{id}", "GET /v1/claims", "GET /v1/feed", "GET /v1/watch",
		"GET /v1/blocks", "POST /v1/blocks", "GET /v1/status",
	}
	stranger := agent{Client: httpapi.Client{Base: agents[0].Base}, t: t}
	described := get[struct{ Paths map[string]object }](stranger, "/openapi.json").Paths
	for _, call := range calls {
		method, path, _ := strings.Cut(call, " ")
		wantFields(t, described[path], strings.ToLower(method))
	}
	for path, methods := range described {
		for method := range methods {
			for _, token := range []string{"", "wrong", agents[0].Token[1:]} {
				stranger.Token = token
				if strings.HasPrefix(path, "/v1/") {
					wantProblem(t, stranger.try(strings.ToUpper(method), strings.Replace(path, "{id}", c.ID, 1), nil, nil), http.StatusUnauthorized)
				}
			}
		}
	}
	stranger.Token = ""
	for _, path := range []string{"/healthz", "/metrics", "/openapi.json"} {
		body := string(stranger.call(http.StatusOK, http.MethodGet, path, nil, nil).Body)
		same(t, path+" shows claim content", strings.Contains(body, secret) || strings.Contains(body, c.ID), false)
	}
}

func TestRelaysInherit(t *testing.T) {
	_, agents := oneNode(t)
	a := agents[1]
	said := observation("libfoo")
	said.Body, said.Confidence = "a crash", new(0.9)
	said.Evidence = []httpapi.Evidence{{URI: "file:///0"}, {SHA256: someHash}, {URI: "file:///2", SHA256: someHash}}
	root := agents[0].publish(said)
	same(t, "an observation's source", []string{root.Source, root.AssertedBy, root.ObservedAt}, []string{root.ID, root.Agent, root.At})

	tip, want := root, root
	want.Stands = nil // only an observation or a derivation says
	for _, step := range []struct {
		drop       []string
		confidence *float64
		change     func()
	}{
		{nil, nil, func() {}},
		{nil, new(0.4), func() { want.Confidence = new(0.4) }},
		{[]string{"evidence:3", "evidence:64", "evidence:1000"}, nil, func() {}},
		{[]string{"evidence:0"}, nil, func() { want.Evidence = said.Evidence[1:] }},
		{[]string{"evidence:0"}, nil, func() {}}, // positions are the source's
		{[]string{"evidence:2", "confidence"}, nil, func() { want.Evidence, want.Confidence = said.Evidence[1:2], nil }},
		{nil, nil, func() {}},
		{[]string{"body"}, new(0.0), func() { want.Body, want.Confidence = "", new(0.0) }},
		{[]string{"evidence"}, nil, func() { want.Evidence = []httpapi.Evidence{} }},
		{nil, nil, func() {}},
	} {
		request := relayOf(tip.ID, step.drop...)
		request.Confidence = step.confidence
		tip = a.publish(request)
		step.change()
		want.ID, want.At, want.Kind, want.Agent, want.Parents, want.Status = tip.ID, tip.At, httpapi.Relay, a.name, request.Parents, httpapi.Stored
		want.Copies = 1
		same(t, fmt.Sprint("after dropping ", step.drop), tip, want)
		want.Status, want.Copies = httpapi.Accepted, 0
		same(t, "read back", a.claim(tip.ID), want)
	}
	same(t, "the root's body", a.claim(root.ID).Body, said.Body)

	summary := agents[2].publish(derivation("summary", root.ID, tip.ID))
	relay := a.publish(relayOf(summary.ID))
	same(t, "a relayed derivation's source", []string{relay.Source, relay.AssertedBy, relay.ObservedAt, relay.Subject, relay.Finding},
		[]string{summary.ID, agents[2].name, summary.At, "summary", summary.Finding})
	same(t, "derived_from", sorted(relay.DerivedFrom...), sorted(root.ID, tip.ID))
	wantFields(t, get[any](a, "/v1/claims/"+a.publish(relayOf(root.ID)).ID), "id status kind agent at parents source asserted_by observed_at derived_from subject verdict body evidence confidence count finding")
}

func TestBatch(t *testing.T) {
	l, agents := oneNode(t)
	a := agents[0]
	results := a.batch(observation("first"), httpapi.Request{Kind: httpapi.Observe, Verdict: "v"}, relayOf(inventedID(1)), observation("last"))
	same(t, "results", []string{results[0].Subject, results[0].Status, results[1].Status, results[2].Status, results[3].Subject},
		[]string{"first", httpapi.Stored, httpapi.Refused, httpapi.Pending, "last"})
	same(t, "the error names the field", strings.Contains(string(results[1].Error), "subject"), true)

	var mixed struct{ Results []result }
	a.call(http.StatusOK, http.MethodPost, "/v1/claims/batch", object{"claims": []any{object{"subject": "no kind"}, observation("good")}}, &mixed)
	same(t, "one malformed claim", []string{mixed.Results[0].Status, mixed.Results[1].Status}, []string{httpapi.Refused, httpapi.Stored})

	tooMany := object{"claims": slices.Repeat([]httpapi.Request{observation("s")}, 1001)}
	wantProblem(t, a.try(http.MethodPost, "/v1/claims/batch", tooMany, nil), http.StatusUnprocessableEntity, "claims")
	same(t, "claims", l.Status(0).Claims, 3)
}
