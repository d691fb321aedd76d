package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/publish"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/test/lengthy"
)

const plainObservation = `{"kind":"observe","subject":"s","verdict":"v"}`

func TestObserveAndRelayGiveEveryField(t *testing.T) {
	n := newTestNode(t)
	hash := strings.Repeat("ab", 32)
	root := n.post("/v1/claims", `{"kind":"observe","subject":" cafe\u0301 ","verdict":" Exploitable ","body":" <b>\r\n\u0000\ud83d\ude00 ",
		"evidence":[{"uri":"u"},{"sha256":"`+strings.ToUpper(hash)+`"}],"confidence":0.12346,"at":"2020-01-02t04:04:05.1234569+01:00"}`)
	id := root.json["id"].(string)
	inherited := fmt.Sprintf(`"source":%q,"asserted_by":"ann","observed_at":"2020-01-02T03:04:05.123456Z","derived_from":[],
		"subject":"caf\u00e9","verdict":"exploitable","body":" <b>\r\n\u0000\ud83d\ude00 ","evidence":[{"uri":"u"},{"sha256":%q}],
		"confidence":0.1235,"count":1,"finding":%q,"missing":null,"$schema":null`, id, hash, claim.FindingOf("caf\u00e9", "exploitable", ""))
	wantFields(t, root, 201, `{"status":"stored","kind":"observe","agent":"ann","at":"2020-01-02T03:04:05.123456Z","parents":[],`+inherited+`}`)
	equal(t, "clock", must(claim.ParseID(id)).Clock(), 1577934245123456)

	relayed := n.publish(n.bob, relay(id))
	wantFields(t, n.get("/v1/claims/"+relayed.ID), 200,
		fmt.Sprintf(`{"id":%q,"status":"accepted","kind":"relay","agent":"bob","parents":[%q],%s}`, relayed.ID, id, inherited))

	doubted := n.publish(n.cat, relay(relayed.ID, "body", "confidence", "evidence:0", "evidence:99"))
	wantFields(t, n.get("/v1/claims/"+n.publish(n.bob, relay(doubted.ID)).ID), 200,
		fmt.Sprintf(`{"body":"","confidence":null,"evidence":[{"sha256":%q}],"source":%q,"count":1}`, hash, id))

	derived := n.publish(n.cat, derive("d", "v", relayed.ID, id, id))
	wantFields(t, n.get("/v1/claims/"+n.publish(n.bob, relay(derived.ID)).ID), 200,
		fmt.Sprintf(`{"source":%q,"asserted_by":"cat","derived_from":[%q,%q],"evidence":[]}`, derived.ID, id, relayed.ID))
}

func TestBadClaimsAreRefusedByFieldAndChangeNothing(t *testing.T) {
	n := newTestNode(t)
	with := func(fields string) string { return `{"kind":"observe","subject":"s","verdict":"v",` + fields + `}` }
	relayWith := func(fields string) string { return `{"kind":"relay","parents":["` + absentID(1) + `"],` + fields + `}` }
	var tooMany []string
	for i := range claim.MaxParents + 1 {
		tooMany = append(tooMany, claim.MakeID(uint64(i), [32]byte{}).String())
	}
	cases := [][2]string{
		{"kind", `{"subject":"s","verdict":"v"}`},
		{"kind", `{"kind":"Observe","subject":"s","verdict":"v"}`},
		{"kind", `{"kind":1}`},
		{"kind", with(`"kind":"derive"`)},
		{"request", `[]`},
		{"colour", with(`"colour":null`)},
		{"Body", with(`"Body":"b"`)},
		{"subject", `{"kind":"observe","verdict":"v"}`},
		{"subject", `{"kind":"observe","subject":" \t","verdict":"v"}`},
		{"subject", toJSON(observe(strings.Repeat("\u00e9", 513), "v"))},
		{"subject", toJSON(observe(strings.Repeat("\u0958", 200), "v"))}, // 600 bytes that NFC doubles
		{"verdict", toJSON(observe("s", strings.Repeat("v", 257)))},
		{"body", `{"kind":"observe","subject":"s","verdict":" "}`},
		{"body", with(`"body":"` + strings.Repeat("b", claim.MaxBody+1) + `"`)},
		{"body", with("\"body\":\"caf\xe9\"")},
		{"body", with(`"body":"\ud800"`)},
		{"body", with(`"body":"\udc00x"`)},
		{"body", with(`"body":{}`)},
		{"evidence", with(`"evidence":[` + strings.Repeat(`{"uri":"u"},`, 64) + `{"uri":"u"}]`)},
		{"evidence[0]", with(`"evidence":[{}]`)},
		{"evidence[0]", with(`"evidence":["u"]`)},
		{"evidence[1].url", with(`"evidence":[{"uri":"u"},{"url":"u"}]`)},
		{"evidence[0].sha256", with(`"evidence":[{"sha256":"abcd"}]`)},
		{"evidence[0].sha256", with(`"evidence":[{"uri":"u","sha256":"xyz"}]`)},
		{"confidence", with(`"confidence":1.00001`)},
		{"confidence", with(`"confidence":-0.00001`)},
		{"confidence", with(`"confidence":1e999`)},
		{"confidence", with(`"confidence":"0.5"`)},
		{"at", with(`"at":""`)},
		{"at", with(`"at":"2020-01-02 03:04:05"`)},
		{"at", with(`"at":"1969-12-31T23:59:59.9999999Z"`)},
		{"at", with(`"at":"` + time.Now().Add(11*time.Minute).Format(time.RFC3339) + `"`)},
		{"drop", with(`"drop":["evidence:99"]`)},
		{"drop", relayWith(`"drop":["subject"]`)},
		{"drop", relayWith(`"drop":["evidence:-1"]`)},
		{"parents", with(`"parents":["` + absentID(1) + `"]`)},
		{"parents", `{"kind":"relay"}`},
		{"parents", toJSON(client.Request{Kind: client.Relay, Parents: tooMany[:2]})},
		{"parents", toJSON(derive("s", "v"))},
		{"parents", toJSON(derive("s", "v", tooMany...))},
		{"parents[0]", toJSON(relay("nonsense"))},
		{"subject", relayWith(`"subject":""`)},
		{"verdict", relayWith(`"verdict":""`)},
		{"body", relayWith(`"body":""`)},
		{"evidence", relayWith(`"evidence":[]`)},
		{"asserted_by", relayWith(`"asserted_by":"bob"`)},
		{"observed_at", relayWith(`"observed_at":"2020-01-02T03:04:05Z"`)},
	}
	var items []string
	for _, c := range cases {
		wantProblem(t, n.post("/v1/claims", c[1]), 422, c[0])
		items = append(items, c[1])
	}
	for _, text := range []string{"", "{", "kind=observe", plainObservation + "x"} {
		wantProblem(t, n.post("/v1/claims", text), 400, "request")
	}
	wantProblem(t, n.post("/v1/claims?missing=never", plainObservation), 422, "missing")
	wantFields(t, n.get("/v1/status"), 200, `{"claims":0,"pending":0}`)

	batch := n.post("/v1/claims/batch", `{"claims":[`+strings.Join(append(items, plainObservation), ",")+`]}`)
	results := batch.json["results"].([]any)
	for i, c := range cases {
		result := results[i].(map[string]any)
		if len(result) != 2 || result["status"] != "refused" || result["error"].(map[string]any)["field"] != c[0] {
			t.Errorf("item %d: got %v, want a refusal of %s", i, result, c[0])
		}
	}
	equal[any](t, "the good item", results[len(cases)].(map[string]any)["status"], "stored")
	wantFields(t, n.get("/v1/status"), 200, `{"claims":1,"pending":0}`)
}

func TestEdgesOfWhatIsLegal(t *testing.T) {
	n := newTestNode(t)
	for _, text := range []string{
		"\ufeff" + plainObservation + "\r\n",
		`{"kind":"observe","subject":"s","body":" ","verdict":null,"parents":[],"drop":[],"confidence":0,"at":"1970-01-01T00:00:00Z"}`,
		`{"kind":"observe","subject":"s","body":"\ufffd","confidence":1,"at":"` + time.Now().Add(9*time.Minute).Format(time.RFC3339) + `"}`,
		toJSON(observe("  "+strings.Repeat("e\u0301", 512), strings.Repeat("V", 256)+" ")), // within the limits once normalised
	} {
		wantFields(t, n.post("/v1/claims", text), 201, `{"status":"stored"}`)
	}

	largest := derive(strings.Repeat("\x01", claim.MaxSubject), strings.Repeat("\x01", claim.MaxVerdict))
	largest.Body = strings.Repeat("\x01", claim.MaxBody)
	largest.Evidence = slices.Repeat([]client.Evidence{{URI: strings.Repeat("\x01", claim.MaxURI), SHA256: strings.Repeat("0", 64)}}, claim.MaxEvidence)
	for i := range claim.MaxParents {
		largest.Parents = append(largest.Parents, claim.MakeID(uint64(i), [32]byte{}).String())
	}
	got := n.publish(n.ann, largest)
	if got.Body != largest.Body || len(got.Missing) != claim.MaxParents {
		t.Errorf("the largest claim came back with %d bytes of body and %d missing", len(got.Body), len(got.Missing))
	}
	block := must(n.ann.Block(t.Context(), got.ID))
	wantFields(t, n.restartOn(disktest.New()).post("/v1/blocks", toJSON(block)), 200, `{"status":"pending"}`)
}

func TestAcknowledgementsSurviveACrash(t *testing.T) {
	n := newTestNode(t)
	for i, want := range []client.ClaimStatus{client.Stored, client.Local, client.Pending} {
		n.mesh.alone.Store(want == client.Local)
		request := observe(fmt.Sprint(i), "v")
		if want == client.Pending {
			request = relay(absentID(1))
		}
		reply := n.post("/v1/claims", toJSON(request))
		wantFields(t, reply, []int{201, 202, 202}[i], fmt.Sprintf(`{"status":%q}`, want))
		after := n.restartOn(n.disk.Crash(nil))
		equal(t, string(want)+" after a crash", after.get("/v1/claims/"+reply.json["id"].(string)).status, []int{200, 200, 202}[i])
	}
}

func TestARetryIsTheSameClaimConfirmedAfresh(t *testing.T) {
	n := newTestNode(t)
	request := observe("s", "v")
	request.At = time.Now()
	first := n.publish(n.ann, request)
	for _, want := range []client.ClaimStatus{client.Local, client.Stored} {
		n.mesh.alone.Store(want == client.Local)
		again := n.publish(n.ann, request)
		equal(t, "id", again.ID, first.ID)
		equal(t, "status", again.Status, want)
	}
	wantFields(t, n.get("/v1/status"), 200, `{"claims":1}`)
}

func TestASilentPeerMeansLocal(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	n.mesh.onConfirm.Store(new(func(ctx context.Context) { <-ctx.Done() }))
	wantFields(t, n.post("/v1/claims", plainObservation), 202, `{"status":"local","count":1}`)
}

func TestAFailedFlushIsNeverAcknowledged(t *testing.T) {
	for _, request := range []string{plainObservation, toJSON(relay(absentID(1)))} {
		n := newTestNode(t)
		n.disk.SetHook(func(op disktest.Op) error {
			if op.Kind == disktest.Sync {
				return errors.New("the disk failed")
			}
			return nil
		})
		wantProblem(t, n.post("/v1/claims", request), 503, "")
		n.disk.SetHook(nil)
		wantProblem(t, n.post("/v1/claims/batch", `{"claims":[`+request+`]}`), 503, "")
		wantProblem(t, n.get("/healthz"), 503, "")
	}
}

func TestAFullDiskRefusesPublishesAndServesReads(t *testing.T) {
	n := newTestNode(t)
	kept := n.publish(n.ann, observe("s", "v"))
	n.disk.SetCapacity(n.disk.Used())
	large := observe("s", "v")
	large.Body = strings.Repeat("b", claim.MaxBody)
	reply := n.post("/v1/claims", toJSON(large))
	for tries := 0; reply.status == 201 && tries < 2000; tries++ { // the log may have reserved room
		reply = n.post("/v1/claims", toJSON(large))
	}
	wantProblem(t, reply, 507, "")
	wantFields(t, n.get("/v1/claims/"+kept.ID), 200, `{"count":1}`)
}

func TestMissingParents(t *testing.T) {
	n := newTestNode(t)
	request := observe("s", "v")
	request.At = time.Now()
	parent := n.restartOn(disktest.New())
	id := parent.publish(parent.ann, request).ID

	refused := n.post("/v1/claims?missing=refuse", toJSON(relay(id)))
	wantProblem(t, refused, 409, "parents")
	wantFields(t, refused, 409, fmt.Sprintf(`{"missing":[%q]}`, id))
	wantFields(t, n.get("/v1/status"), 200, `{"pending":0}`)

	pending := fmt.Sprintf(`{"status":"pending","missing":[%q],"parents":[%[1]q],"agent":"ann","count":null,"finding":null,"source":null}`, id)
	reply := n.post("/v1/claims", toJSON(relay(id)))
	path := "/v1/claims/" + reply.json["id"].(string)
	wantFields(t, reply, 202, pending)
	wantFields(t, n.get(path), 202, pending)
	wantProblem(t, n.get(path+"/roots"), 409, "id")
	wantFields(t, n.get("/v1/status"), 200, `{"claims":0,"pending":1}`)
	wantFields(t, n.get("/v1/claims?status=pending"), 200, `{"claims":[`+n.get(path).text+`]}`)
	wantFields(t, n.get("/v1/claims"), 200, `{"claims":[]}`)

	n.publish(n.ann, request)
	wantFields(t, n.get(path), 200, `{"status":"accepted","count":1,"subject":"s","missing":null}`)
}

func TestAFullPoolRefusesOpenlyUntilPurged(t *testing.T) {
	n := newTestNode(t, func(o *store.Options) { o.PendingBytes = 4 << 10 })
	held := 0
	reply := n.post("/v1/claims", toJSON(relay(absentID(1))))
	for ; reply.status == 202 && held < 100; held++ {
		reply = n.post("/v1/claims", toJSON(relay(absentID(1))))
	}
	wantProblem(t, reply, 507, "parents")
	equal(t, "a claim that needs no budget", n.post("/v1/claims", plainObservation).status, 201)
	for _, wrong := range []string{"", n.keys["ann"].Token} {
		wantProblem(t, n.do(http.MethodDelete, "/v1/pending", nil, "Operator-Token", wrong), 403, "Operator-Token")
	}
	wantProblem(t, n.do(http.MethodDelete, "/v1/pending?agent=", nil, "Operator-Token", "operator"), 422, "agent")
	equal(t, "bob's", must(n.ann.PurgePending(t.Context(), "operator", "bob")), 0)
	equal(t, "everyone's", must(n.ann.PurgePending(t.Context(), "operator", "")), held)
	equal(t, "after the purge", n.post("/v1/claims", toJSON(relay(absentID(1)))).status, 202)
}

func TestABatchMayCiteItself(t *testing.T) {
	n := newTestNode(t)
	root := observe("s", "v")
	root.At = time.Now()
	other := n.restartOn(disktest.New())
	id := other.publish(other.ann, root).ID
	statuses := func(c *client.Client, requests ...client.Request) string {
		return fmt.Sprint(mapped(must(c.PublishBatch(t.Context(), requests)), func(r client.Result) client.ClaimStatus { return r.Status }))
	}
	equal(t, "parents last", statuses(n.ann, relay(id), root, root, relay(absentID(1))), "[stored stored stored pending]")
	fresh := n.restartOn(disktest.New())
	equal(t, "missing=refuse", statuses(fresh.ann.With(client.RefuseMissing()), root, relay(id), relay(absentID(1))), "[stored stored refused]")
}

func TestBatchOutline(t *testing.T) {
	n := newTestNode(t)
	list := func(items int) string {
		return `{"claims":[` + strings.Join(slices.Repeat([]string{plainObservation}, items), ",") + `]}`
	}
	for _, text := range []string{list(1001), `{}`, `{"claims":null}`, `{"claims":{}}`, `{"claims":[],"claims":[]}`} {
		wantProblem(t, n.post("/v1/claims/batch", text), 422, "claims")
	}
	wantProblem(t, n.post("/v1/claims/batch", `{"claims":[`+plainObservation+`],"also":1}`), 422, "also")
	wantProblem(t, n.post("/v1/claims/batch", `[]`), 422, "request")
	equal(t, "a cut batch", n.post("/v1/claims/batch", `{"claims":[`+plainObservation+`,{"ki`).status, 400)
	equal(t, "no batch", n.post("/v1/claims/batch", "").status, 400)
	wantFields(t, n.post("/v1/claims/batch", "\ufeff"+list(0)), 200, `{"results":[]}`)
	wantFields(t, n.get("/v1/status"), 200, `{"claims":0}`)
	equal(t, "a full batch", n.post("/v1/claims/batch", list(1000)).status, 200)
	wantFields(t, n.get("/v1/status"), 200, `{"claims":1000}`)
}

func TestABatchOfTheLargestBodies(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	n := newTestNode(t)
	request := observe("s", "v")
	request.Body = strings.Repeat("b", claim.MaxBody)
	for _, result := range must(n.ann.PublishBatch(t.Context(), slices.Repeat([]client.Request{request}, client.MaxBatch))) {
		if result.Status != client.Stored || result.Body != request.Body {
			t.Fatalf("got %s, %v", result.Status, result.Error)
		}
	}
}

func TestACallerThatLeavesDoesNotEndItsGroupsConfirmation(t *testing.T) {
	n := newTestNode(t)
	ctx, leave := context.WithCancel(t.Context())
	n.mesh.onConfirm.Store(new(func(context.Context) { leave() }))
	c := &call{Context: ctx, agent: n.keys["ann"], request: new(http.Request)}
	outcomes := must(n.server.publish(c, must(n.server.openClaims(c, maxClaimBytes)), new(publishParams), false, func(seal func(publish.Draft) error) error {
		return seal(draftOf([]byte(plainObservation), time.Now()))
	}))
	equal(t, "it has a second copy", outcomes[0].Copied, true)
}
