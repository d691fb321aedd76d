package api

import (
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestSimilarAnswersAndRefuses(t *testing.T) {
	n := newTestNode(t)
	n.publish(n.bob, client.Request{Kind: client.Observe, Subject: "note", Verdict: "seen", Body: "a dangling pointer"})
	for _, reply := range []rawReply{n.get("/v1/similar?text=dangling"), n.post("/v1/similar", `{"body":"dangling"}`)} {
		match := reply.json["matches"].([]any)[0].(map[string]any)
		equal(t, "the match", fmt.Sprint(match["subject"], ": ", match["why"]), "note: mentions dangling")
	}
	wantFields(t, n.post("/v1/similar", `{"body":"absent"}`), 200, `{"matches":[]}`)
	wantFields(t, n.post("/v1/similar", `{}`), 422, `{"field":"body"}`)
	wantFields(t, n.post("/v1/similar", fmt.Sprintf(`{"body":%q}`, strings.Repeat("a", claim.MaxBody+1))), 422, `{"field":"body"}`)
	wantFields(t, n.get("/v1/similar"), 422, `{"field":"id"}`)
	wantFields(t, n.get("/v1/similar?id="+absentID(1)), 404, `{}`)
}
