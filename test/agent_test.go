//go:build linux

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// agent makes calls that are expected to be answered, and fails its test otherwise.
type agent struct {
	httpapi.Client
	t    testing.TB
	name string
}

func agentOf(t testing.TB, l *lab.Lab, node, i int) agent {
	return agent{l.Nodes[node].As(i), t, l.Nodes[node].Agents[i].Name}
}

// agentsOf returns all of a node's agents.
func agentsOf(t testing.TB, l *lab.Lab, node int) []agent {
	var agents []agent
	for i := range l.Nodes[node].Agents {
		agents = append(agents, agentOf(t, l, node, i))
	}
	return agents
}

type object = map[string]any

func observation(subject string) httpapi.Request {
	return httpapi.Request{Kind: httpapi.Observe, Subject: subject, Verdict: "exploitable"}
}

func relayOf(parent string, drop ...string) httpapi.Request {
	return httpapi.Request{Kind: httpapi.Relay, Parents: []string{parent}, Drop: drop}
}

func derivation(subject string, parents ...string) httpapi.Request {
	return httpapi.Request{Kind: httpapi.Derive, Subject: subject, Verdict: "exploitable", Parents: parents}
}

// inventedID is well formed, and no claim's.
func inventedID(n int) string { return fmt.Sprintf("%016x-%064x", 1_700_000_000_000_000+n, n) }

func (a agent) try(method, path string, in, out any) httpapi.Reply {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(a.t.Context(), lab.Patience)
	defer cancel()
	reply, err := a.Call(ctx, method, path, in, out)
	must(a.t, err)
	return reply
}

func (a agent) call(code int, method, path string, in, out any) httpapi.Reply {
	a.t.Helper()
	reply := a.try(method, path, in, out)
	if reply.Code != code {
		a.t.Fatalf("%s %s: got %v, want %d", method, path, reply, code)
	}
	return reply
}

func get[T any](a agent, path string) (out T) {
	a.t.Helper()
	a.call(http.StatusOK, http.MethodGet, path, nil, &out)
	return out
}

// publishAs wants the given status, with its code.
func (a agent) publishAs(status string, request any) (c httpapi.Claim) {
	a.t.Helper()
	code := http.StatusAccepted
	if status == httpapi.Stored {
		code = http.StatusCreated
	}
	a.call(code, http.MethodPost, "/v1/claims", request, &c)
	if c.Status != status {
		a.t.Fatalf("got status %q, want %q", c.Status, status)
	}
	return c
}

func (a agent) publish(request any) httpapi.Claim {
	a.t.Helper()
	return a.publishAs(httpapi.Stored, request)
}

// result is one entry of a batch's reply.
type result struct {
	httpapi.Claim
	Error json.RawMessage `json:"error"`
}

// batch publishes any number of requests, 1,000 to a call.
func (a agent) batch(requests ...httpapi.Request) []result {
	a.t.Helper()
	var all []result
	for chunk := range slices.Chunk(requests, 1000) {
		var reply struct{ Results []result }
		a.call(http.StatusOK, http.MethodPost, "/v1/claims/batch", object{"claims": chunk}, &reply)
		same(a.t, "results", len(reply.Results), len(chunk))
		all = append(all, reply.Results...)
	}
	return all
}

// batchAs wants one status for all, and returns the ids.
func (a agent) batchAs(status string, requests ...httpapi.Request) (ids []string) {
	a.t.Helper()
	for chunk := range slices.Chunk(requests, 1000) {
		for _, r := range a.batch(chunk...) {
			if r.Status != status {
				a.t.Fatalf("claim %d of a batch is %s %s, want %s", len(ids), r.Status, r.Error, status)
			}
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// observeMany publishes n observations, each of its own subject.
func (a agent) observeMany(prefix string, n int) (ids []string) {
	a.t.Helper()
	requests := make([]httpapi.Request, n)
	for i := range requests {
		requests[i] = observation(fmt.Sprint(prefix, i))
		requests[i].Body = strings.Repeat(requests[i].Subject+" ", 20)
	}
	return a.batchAs(httpapi.Stored, requests...)
}

func (a agent) claim(id string) httpapi.Claim {
	a.t.Helper()
	return get[httpapi.Claim](a, "/v1/claims/"+id)
}

func (a agent) count(id string) int {
	a.t.Helper()
	return countOf(a.t, a.claim(id))
}

func countOf(t testing.TB, c httpapi.Claim) int {
	t.Helper()
	if c.Count == nil {
		t.Fatalf("no count in %+v", c)
	}
	return *c.Count
}

func (a agent) finding(id string) httpapi.Finding {
	a.t.Helper()
	return get[httpapi.Finding](a, "/v1/findings/"+id)
}

// list reads all pages of a list. query holds names and values in turn.
func (a agent) list(path string, query ...string) (all httpapi.Page) {
	a.t.Helper()
	values := url.Values{"limit": {"1000"}}
	for pair := range slices.Chunk(query, 2) {
		values.Set(pair[0], pair[1])
	}
	must(a.t, a.Pages(a.t.Context(), path+"?"+values.Encode(), func(page httpapi.Page) {
		all.Claims, all.Findings = append(all.Claims, page.Claims...), append(all.Findings, page.Findings...)
	}))
	return all
}

func (a agent) claimIDs(query ...string) (ids []string) {
	a.t.Helper()
	for _, c := range a.list("/v1/claims", query...).Claims {
		ids = append(ids, c.ID)
	}
	return sorted(ids...)
}

func (a agent) export() (blocks []httpapi.Block) {
	a.t.Helper()
	must(a.t, a.Export(a.t.Context(), func(b httpapi.Block) { blocks = append(blocks, b) }))
	return blocks
}

// importBlocks returns each line's status, by id.
func (a agent) importBlocks(blocks ...httpapi.Block) map[string]string {
	a.t.Helper()
	var lines strings.Builder
	for _, block := range blocks {
		must(a.t, json.NewEncoder(&lines).Encode(block))
	}
	reply, err := a.Raw(a.t.Context(), http.MethodPost, "/v1/blocks", strings.NewReader(lines.String()), "Content-Type", "application/jsonl")
	must(a.t, err)
	statuses, n := map[string]string{}, 0
	for line := range strings.Lines(string(reply.Body)) {
		var answer httpapi.Claim
		must(a.t, json.Unmarshal([]byte(line), &answer))
		statuses[answer.ID] = answer.Status
		n++
	}
	if reply.Code != http.StatusOK || n != len(blocks) {
		a.t.Fatalf("importing %d blocks gave %d lines: %v", len(blocks), n, reply)
	}
	return statuses
}

// stream opens server-sent events, which end with the test or after lab.Patience.
func (a agent) stream(code int, path, lastID string) *httpapi.Stream {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(a.t.Context(), lab.Patience)
	a.t.Cleanup(cancel)
	s, err := a.Stream(ctx, path, lastID)
	must(a.t, err)
	a.t.Cleanup(s.Close)
	if s.Code != code {
		a.t.Fatalf("GET %s from %q: got %d, want %d", path, lastID, s.Code, code)
	}
	return s
}

func next[T any](t testing.TB, s *httpapi.Stream) (event T) {
	t.Helper()
	data, err := s.Next()
	must(t, err)
	must(t, json.Unmarshal(data, &event))
	return event
}

// wantProblem wants an RFC 9457 document that mentions each of the words.
func wantProblem(t testing.TB, reply httpapi.Reply, code int, words ...string) {
	t.Helper()
	var problem struct {
		Status int
		Title  string
	}
	err := json.Unmarshal(reply.Body, &problem)
	if err != nil || reply.Code != code || problem.Status != code || problem.Title == "" ||
		!strings.HasPrefix(reply.Header.Get("Content-Type"), "application/problem+json") {
		t.Errorf("got %v as %q, want a problem document with %d", reply, reply.Header.Get("Content-Type"), code)
	}
	for _, word := range words {
		if !strings.Contains(string(reply.Body), word) {
			t.Errorf("%v does not name %q", reply, word)
		}
	}
	if slices.Contains([]int{429, 503, 507}, code) && reply.Header.Get("Retry-After") == "" {
		t.Errorf("%v has no Retry-After", reply)
	}
}

// wantFields wants an object that has at least the named fields.
func wantFields(t testing.TB, got any, names string) {
	t.Helper()
	fields, _ := got.(object)
	for name := range strings.FieldsSeq(names) {
		if _, ok := fields[name]; !ok {
			t.Errorf("no %q in %v", name, got)
		}
	}
}

func same[T any](t testing.TB, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		gotText, _ := json.Marshal(got)
		wantText, _ := json.Marshal(want)
		t.Errorf("%s: got %.900s, want %.900s", what, gotText, wantText)
	}
}

func sorted(texts ...string) []string { return slices.Sorted(slices.Values(texts)) }

func instant(t testing.TB, text string) time.Time {
	t.Helper()
	at, err := time.Parse(time.RFC3339Nano, text)
	must(t, err)
	return at.UTC()
}
