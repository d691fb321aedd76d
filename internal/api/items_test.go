package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestAnUnknownFindingRefusesOneItemOnANodeThatIsCatchingUp(t *testing.T) {
	n := newTestNode(t)
	n.mesh.catchingUp.Store(true)
	unknown := client.Request{Kind: client.Observe, Finding: claim.FindingOf("elsewhere", "v", "").String()}
	results, err := n.ann.PublishBatch(t.Context(), []client.Request{observe("a", "v"), unknown, observe("b", "v")})
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the first", results[0].Status, client.Stored)
	equal(t, "the second", results[1].Error.Status, http.StatusServiceUnavailable)
	equal(t, "the third", results[2].Status, client.Stored)
}

func TestOnlyACallerThatAsksHearsThatItsUploadIsArriving(t *testing.T) {
	for header, want := range map[string]int{progressHeader + ": true\r\n": 3, "": 0, progressHeader + ": true\r\nEchomem-Progress-If: direct\r\n": 0, progressHeader + ": true\r\nEchomem-Progress-If: direct\r\nTE: trailers\r\n": 3} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			ours, theirs := net.Pipe()
			defer func() { _ = ours.Close() }()
			n.conns <- theirs
			const body = `{"claims":[]}`
			go func() {
				_, _ = fmt.Fprintf(ours, "POST /v1/claims/batch HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n",
					n.keys["ann"].Token, header, len(body))
				for i := range body {
					time.Sleep(4 * time.Second)
					_, _ = ours.Write([]byte{body[i]})
				}
			}()
			replies, interim := bufio.NewReader(ours), 0
			reply := replyOf(must(http.ReadResponse(replies, nil)))
			for ; reply.status == http.StatusContinue; interim++ {
				reply = replyOf(must(http.ReadResponse(replies, nil)))
			}
			equal(t, "interim replies", interim, want)
			equal(t, "the status", reply.status, http.StatusOK)
		})
	}
}
