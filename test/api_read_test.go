//go:build linux

package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func origins(witnesses []httpapi.Witness) (names []string) {
	for _, w := range witnesses {
		names = append(names, w.Origin)
	}
	return sorted(names...)
}

func TestRootsAndCompare(t *testing.T) {
	_, agents := oneNode(t)
	a := agents[0]
	a1, a2 := a.publish(observation("x")).ID, a.publish(observation("y")).ID
	b1, c1 := agents[1].publish(observation("x")).ID, agents[2].publish(observation("x")).ID
	derive := func(parents ...string) string { return agents[4].publish(derivation("summary", parents...)).ID }
	all := derive(derive(a1, b1), derive(a2, b1), agents[3].publish(relayOf(a1)).ID)

	roots := get[httpapi.Roots](a, "/v1/claims/"+all+"/roots")
	same(t, "count and roots", []int{a.count(all), roots.Count, roots.Roots}, []int{2, 2, 3})
	same(t, "witnesses", origins(roots.Witnesses), []string{a.name, agents[1].name})
	for _, w := range roots.Witnesses {
		same(t, "a witness is a root of its origin", slices.Contains([]string{a1, a2, b1}, w.ID) && a.claim(w.ID).Agent == w.Origin, true)
	}

	for _, c := range []struct{ a, b, want string }{
		{a1, a1, "{1 0 0 0 echo}"},
		{all, b1, "{1 2 0 0 echo}"},
		{a1, a2, "{0 1 1 0 same_origin}"},
		{derive(a1, b1), all, "{2 0 1 0 same_origin}"},
		{all, c1, "{0 3 1 1 independent}"},
		{a1, derive(a2, c1), "{0 1 2 1 independent}"},
		{all, derive(b1, c1), "{1 2 1 1 overlapping}"},
	} {
		same(t, "shared, only a, only b, new origins", fmt.Sprint(get[httpapi.Comparison](a, "/v1/compare?a="+c.a+"&b="+c.b)), c.want)
	}
	wantFields(t, get[any](a, "/v1/compare?a="+a1+"&b="+a1), "shared only_a only_b new_origins relation")

	absent := inventedID(1)
	for _, path := range []string{"/v1/claims/" + absent, "/v1/claims/" + absent + "/block", "/v1/claims/" + absent + "/roots", "/v1/compare?a=" + a1 + "&b=" + absent} {
		wantProblem(t, a.try(http.MethodGet, path, nil, nil), http.StatusNotFound)
	}
}

func TestFindings(t *testing.T) {
	_, agents := oneNode(t)
	a := agents[0]
	state := func(who int, subject, verdict, body string, parents ...string) httpapi.Claim {
		request := httpapi.Request{Kind: httpapi.Observe, Subject: subject, Verdict: verdict, Body: body, Parents: parents}
		if parents != nil {
			request.Kind = httpapi.Derive
		}
		return agents[who].publish(request)
	}
	bad := state(0, "lib/a", "bad", "one")
	state(0, "lib/a", "bad", "again")
	state(1, "lib/a", "bad", "two")
	agents[2].publish(relayOf(bad.ID))
	note := state(2, "lib/a", "", "bad") // a body is no verdict
	agents[3].publish(relayOf(note.ID, "body"))
	otherNote := state(3, "lib/a", "", "bad ")
	state(4, "lib/a", "bad", "summary", note.ID, otherNote.ID)
	rebuttal := state(4, "lib/a", "fine", "", bad.ID)
	elsewhere, far := state(1, "lib/ab", "bad", ""), state(1, "tool", "fine", "")

	for _, c := range []struct {
		id   string
		want []int
	}{{bad.Finding, []int{2, 4, 5}}, {note.Finding, []int{1, 1, 2}}, {otherNote.Finding, []int{1, 1, 1}}, {rebuttal.Finding, []int{0, 1, 1}}} {
		f := a.finding(c.id)
		same(t, "count, cited and claims of "+f.Verdict+f.Body, []int{f.Count, f.Cited, f.Claims}, c.want)
		same(t, "witnesses", len(f.Witnesses), f.Count)
		same(t, "its claims", len(a.claimIDs("finding", c.id)), f.Claims)
	}
	same(t, "witnesses", origins(a.finding(bad.Finding).Witnesses), []string{a.name, agents[1].name})
	same(t, "body where there is no verdict", a.finding(note.Finding).Body, "bad")

	for query, want := range map[string][]httpapi.Claim{
		"subject lib/a":                           {bad, note, otherNote, rebuttal},
		"subject lib":                             {},
		"prefix lib/a":                            {bad, note, otherNote, rebuttal, elsewhere},
		"verdict bad":                             {bad, elsewhere},
		"verdict FINE":                            {rebuttal, far},
		"min_count 1":                             {bad, note, otherNote, elsewhere, far},
		"min_count 2":                             {bad},
		"min_count 3":                             {},
		"min_cited 4":                             {bad},
		"min_cited 5":                             {},
		"subject lib/a verdict fine":              {rebuttal},
		"subject lib/a min_count 1":               {bad, note, otherNote},
		"prefix lib min_cited 1 verdict fine":     {rebuttal},
		"prefix lib min_count 2 min_cited 3":      {bad},
		"subject lib/ab prefix lib/a verdict bad": {elsewhere},
	} {
		for _, limit := range []string{"1", "1000"} {
			var gotIDs, wantIDs []string
			for _, f := range a.list("/v1/findings", append(strings.Fields(query), "limit", limit)...).Findings {
				gotIDs = append(gotIDs, f.ID)
			}
			for _, c := range want {
				wantIDs = append(wantIDs, c.Finding)
			}
			same(t, query+", "+limit+" to a page", sorted(gotIDs...), sorted(wantIDs...))
		}
	}

	page := get[object](a, "/v1/findings?subject=tool")
	wantFields(t, page, "findings connected roster synced_at")
	wantFields(t, page["findings"].([]any)[0], "id subject verdict body count cited claims")
	_, more := page["next"]
	same(t, "next on the last page", more, false)
	same(t, "no findings", get[object](a, "/v1/findings?subject=none")["findings"], any([]any{}))
}

func TestClaimLists(t *testing.T) {
	_, agents := oneNode(t)
	a := agents[0]
	var byDay []string
	for day := range 5 {
		request := observation("dated")
		request.At = fmt.Sprintf("2020-01-0%dT12:00:00Z", 5-day)
		byDay = slices.Insert(byDay, 0, agents[day%2].publish(request).ID)
	}
	many := agents[2].observeMany("many", 1500)
	finding := a.claim(byDay[0]).Finding

	same(t, "by finding", a.claimIDs("finding", finding, "limit", "2"), byDay)
	same(t, "by agent", a.claimIDs("agent", agents[1].name), []string{byDay[1], byDay[3]})
	same(t, "by agent, on two pages", a.claimIDs("agent", agents[2].name), sorted(many...))
	same(t, "by an idle agent", a.claimIDs("agent", agents[4].name), nil)
	same(t, "until", a.claimIDs("until", "2020-01-03T00:00:00Z", "limit", "1"), byDay[:2])
	same(t, "since and until", a.claimIDs("since", "2020-01-02T00:00:00Z", "until", "2020-01-05T00:00:00Z"), byDay[1:4])
	same(t, "all filters", a.claimIDs("finding", finding, "agent", a.name, "since", "2020-01-02T00:00:00Z"), []string{byDay[2], byDay[4]})
	same(t, "a page's length", len(get[httpapi.Page](a, "/v1/claims?limit=7&agent="+agents[2].name).Claims), 7)

	for path, field := range map[string]string{
		"/v1/claims?limit=1001": "limit", "/v1/findings?limit=1001": "limit", "/v1/findings?min_count=many": "min_count",
		"/v1/claims?since=monday": "since", "/v1/claims?after=nonsense": "after", "/v1/findings?after=nonsense": "after",
		"/v1/findings?min_cuont=2": "min_cuont", "/v1/compare?a=" + byDay[0]: "b", "/v1/status?before=monday": "before",
	} {
		wantProblem(t, a.try(http.MethodGet, path, nil, nil), http.StatusUnprocessableEntity, field)
	}
}

func TestStatusAndDigest(t *testing.T) {
	l, agents := oneNode(t)
	a := agents[0]
	wantFields(t, get[any](a, "/v1/status"), "node version state claims pending digest connected roster synced_at peer_bytes_sent peer_bytes_received")
	a.publish(observation("old"))
	cut, first := history.Now().Add(time.Millisecond), l.Status(0)
	same(t, "status", first, httpapi.Status{Node: "n0000", Version: first.Version, State: httpapi.Ready, Claims: 1, Digest: first.Digest, Connected: 1, Roster: 1, FeatureLevel: level(t)})
	older := l.Statuses(cut, 0)[0].Digest

	a.publishAs(httpapi.Pending, relayOf(inventedID(1)))
	first.Pending = 1
	same(t, "status with a pending claim", l.Status(0), first)

	newer := observation("new")
	newer.At = cut.Add(time.Second).String()
	a.publish(newer)
	same(t, "a new claim keeps the digest", l.Status(0).Digest == first.Digest, false)
	same(t, "the digest of older ids", l.Statuses(cut, 0)[0].Digest, older)

	newer.At = "2001-01-01T00:00:00Z"
	a.publish(newer)
	same(t, "a backdated claim keeps the digest of older ids", l.Statuses(cut, 0)[0].Digest == older, false)
}

func TestExportAndImport(t *testing.T) {
	l, agents := oneNode(t)
	a := agents[0]
	root := a.publish(observation("x"))
	relay := agents[1].publish(relayOf(root.ID))
	tip := agents[2].publish(derivation("y", relay.ID, agents[3].publish(observation("x")).ID))
	blocks, whole := a.export(), l.Status(0)
	same(t, "blocks", len(blocks), 4)
	relayBlock := get[httpapi.Block](a, "/v1/claims/"+relay.ID+"/block")
	rootBlock := get[httpapi.Block](a, "/v1/claims/"+root.ID+"/block")

	l.Stop(0)
	l.Wipe(0)
	l.Start(0)
	l.Found(0, "--again")
	l.AwaitReady(0)
	same(t, "an orphan", a.importBlocks(relayBlock)[relay.ID], httpapi.Pending)
	same(t, "exported while pending", len(a.export()), 0)

	forged, altered, misnamed := rootBlock, rootBlock, rootBlock
	forged.Signature = slices.Clone(forged.Signature)
	forged.Signature[5] ^= 1
	altered.Payload = []byte(strings.Replace(string(altered.Payload), "exploitable", "exploitabke", 1))
	misnamed.ID = inventedID(1)
	strangers := lab.Up(t, lab.Plan{Nodes: 1})
	agentOf(t, strangers, 0, 0).publish(observation("x"))
	for name, block := range map[string]httpapi.Block{"forged": forged, "altered": altered, "misnamed": misnamed, "another lab's": agentOf(t, strangers, 0, 0).export()[0]} {
		for _, status := range a.importBlocks(block) {
			same(t, name+" block", status, httpapi.Refused)
		}
	}
	same(t, "claims after the refusals", l.Status(0).Claims, 0)

	slices.Reverse(blocks)
	a.importBlocks(blocks...)
	l.Await("refilled", func(s httpapi.Status) bool { return s == whole }, 0)
	same(t, "count", a.count(tip.ID), 2)
	for id, status := range a.importBlocks(blocks...) {
		same(t, id+" again", status, httpapi.Accepted)
	}
	same(t, "status after a second import", l.Status(0), whole)
}
