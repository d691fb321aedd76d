package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestATokenInAnyTextIsRefusedAndNotRepeated(t *testing.T) {
	n := newTestNode(t)
	token := n.keys["bob"].Token
	for field, request := range map[string]string{
		"subject":         `"subject":"x%sx","verdict":"v"`,
		"verdict":         `"subject":"s","verdict":"%s"`,
		"body":            `"subject":"s","body":"curl -H 'Authorization: Bearer %s'"`,
		"run":             `"subject":"s","verdict":"v","run":"%s"`,
		"evidence[0].uri": `"subject":"s","verdict":"v","evidence":[{"uri":"http://h/?t=%s"}]`,
	} {
		reply := n.post("/v1/claims", `{"kind":"observe",`+fmt.Sprintf(request, token)+`}`)
		wantProblem(t, reply, 422, field)
		equal(t, "the token in the refusal", strings.Contains(reply.text, token), false)
		for _, mark := range []string{"\u00ad", "\u200b", "\ufe0f"} {
			wantProblem(t, n.post("/v1/claims", `{"kind":"observe",`+fmt.Sprintf(request, token[:13]+mark+token[13:])+`}`), 422, field)
		}
		equal(t, "with all but its end", n.post("/v1/claims", `{"kind":"observe",`+fmt.Sprintf(request, token[:len(token)-1]+"0")+`}`).status, 201)
	}
}

func TestEvidenceThatIsOnlyIDsIsNoObservation(t *testing.T) {
	n := newTestNode(t)
	seen := n.publish(n.bob, observe("s", "v"))
	_, hash, _ := strings.Cut(seen.ID, "-")
	fill := strings.NewReplacer("CLAIM", seen.ID, "CAPITALS", strings.ToUpper(seen.ID), "HASH", hash,
		"FINDING", seen.Finding, "ABSENT", absentID(1), "OWN", strings.Repeat("ab", 32))
	post := func(kind, evidence string) rawReply {
		return n.post("/v1/claims", fill.Replace(`{`+kind+`,"subject":"s","verdict":"v","evidence":[`+evidence+`]}`))
	}
	for _, evidence := range []string{
		`{"uri":"CLAIM"}`, `{"uri":" CAPITALS "}`, `{"uri":"echomem:ABSENT"}`, `{"uri":"CLAIM","sha256":"HASH"}`, `{"sha256":"FINDING"}`,
		`{"sha256":"HASH"}`, `{"uri":"sha256:HASH"}`,
		`{"uri":"http://127.0.0.1:7400/v1/claims/CLAIM/explain"},{"uri":"http://node/#/findings/FINDING"}`,
	} {
		reply := post(`"kind":"observe"`, evidence)
		wantProblem(t, reply, 422, "evidence")
		equal(t, "it points to relay", strings.Contains(reply.text, "relay"), true)
		equal(t, "as a derivation's", post(`"kind":"derive","parents":["CLAIM"]`, evidence).status, 201)
	}
	for _, evidence := range []string{
		`{"uri":"CLAIM"},{"uri":"s3://runs/1"}`, `{"uri":"s3://reruns/CLAIM/crash.log"}`, `{"uri":"s3://reruns/CLAIM","sha256":"OWN"}`,
		`{"sha256":"OWN"}`, `{"uri":"s3://by-hash/OWN"}`,
	} {
		equal(t, evidence, post(`"kind":"observe"`, evidence).status, 201)
	}
}

func TestTheHashOfAnyClaimInTheFindingIsNoEvidence(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.bob, observe("s", "v"))
	cite := func(id string) rawReply {
		_, hash, _ := strings.Cut(id, "-")
		return n.post("/v1/claims", `{"kind":"observe","subject":"s","verdict":"v","evidence":[{"sha256":"`+hash+`"}]}`)
	}
	for range 2 { // the second time, the node has to notice the claims that came since
		equal(t, "a batch", n.post("/v1/claims/batch", toJSON(batchRequest{slices.Repeat([]client.Request{relay(first.ID)}, 300)})).status, 200)
		late := n.publish(n.cat, observe("s", "v"))
		backdated := relay(late.ID)
		backdated.At = first.At // so its id's clock is not its time
		for _, id := range []string{first.ID, late.ID, n.publish(n.cat, backdated).ID} {
			wantProblem(t, cite(id), 422, "evidence")
		}
		equal(t, "a hash that only starts alike", cite(late.ID[:21]+strings.Repeat("0", 60)).status, 201)
	}
}
