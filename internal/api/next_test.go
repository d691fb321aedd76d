package api

import (
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

func TestNextEndsAtAPagesBytes(t *testing.T) {
	n, body := newTestNode(t), strings.Repeat("a ", 32_000)
	for i := range 100 {
		n.publish(n.bob, client.Request{Kind: client.Observe, Subject: fmt.Sprint(i), Body: body})
	}
	equal(t, "findings", len(n.get("/v1/next?limit=1000").json["findings"].([]any)), query.MostPageBytes/len(body)+1)
}
