package api

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestANodeAnswersForAnImportedPendingBlockFromBeforeItsHorizon(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.say(1, relay(n.see("bug", 0).ID))
		blocks := strings.Split(n.call("GET /v1/blocks", "").text, "\n")
		n.unseen(func() { n.restart(func() { n.disk = disktest.New() }) })
		n.see("noise", 0)
		n.expire()
		equal(t, "the import", n.call("POST /v1/blocks", blocks[1]).status, 200)
		lasting, cached, err := n.store.PendingIDs()
		equal(t, "its own, and mere copies", [3]any{len(lasting), len(cached), err}, [3]any{1, 0, nil})
	})
}
