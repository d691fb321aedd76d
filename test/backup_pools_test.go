//go:build linux

package test

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// With five nodes, most pending claims are in neither the pool of the run's node nor that of the restore's.
func TestABackupHasThePendingClaimsOfEveryNode(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 5})
	awaitWhole(l)
	folder := filepath.Join(l.Dir, "backups")
	backUp := func() (added struct {
		Pending     int
		UnreadPools []string `json:"unread_pools"`
	}) {
		must(t, json.Unmarshal(l.MustRun(l.Nodes[0].As(0), "backup", folder, "--json", "--stale"), &added))
		return added
	}
	agentOf(t, l, 0, 0).observeMany("accepted", 3)
	var pending []string
	for node := range l.Nodes {
		for range 1 + 20*(node/4) { // the last node's take several pages
			waits := httpapi.Request{Kind: "derive", Subject: "s", Verdict: "v", Body: strings.Repeat("x", 30_000), Parents: []string{inventedID(1 + len(pending))}}
			pending = append(pending, agentOf(t, l, node, 0).publishAs(httpapi.Pending, waits).ID)
		}
	}
	added := backUp()
	same(t, "pending claims saved", added.Pending, len(pending))
	same(t, "pools that were not read", len(added.UnreadPools), 0)

	l.Kill(1, 2, 3, 4)
	same(t, "pools that were not read with the others down", len(backUp().UnreadPools), 4)
	l.MustRun(l.Nodes[0].As(0), "backup", folder, "--forget-older-than", "0s")
	l.MustRun(l.Nodes[0].As(0), "backup", folder, "--check")

	l.Kill(0)
	for node := range l.Nodes {
		l.Wipe(node)
	}
	l.Start(l.All()...)
	l.Await("listening", listening, l.All()...)
	l.MustRun(l.Nodes[1].As(0), "restore", folder, "--latest", "--dir", l.NodeDir(1))
	awaitClaims(l, 3)
	for _, id := range pending {
		same(t, "a pending claim after the restore", agentOf(t, l, 1, 0).try(http.MethodGet, "/v1/claims/"+id, nil, nil).Code, http.StatusAccepted)
	}
}
