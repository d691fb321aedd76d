//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// administer runs a command that needs the authority's key, through node 0.
func administer(l *lab.Lab, args ...string) {
	l.Administer(0, args...)
}

type keyFile struct {
	Seed, Enrolment []byte
	Token           string
}

func keyOf(t *testing.T, nodeDir, name string) (key keyFile) {
	text, err := os.ReadFile(filepath.Join(nodeDir, "agents", name+".key"))
	must(t, err)
	must(t, json.Unmarshal(text, &key))
	return key
}

func TestAMovedAgentIsOneOrigin(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a, old := agentOf(t, l, 0, 0), agentOf(t, l, 1, 1)
	first := old.publish(observation("s"))
	administer(l, "enrol", "agent", old.name, "--node", l.Nodes[2].Name, "--replace")
	l.AwaitAgreed(l.All()...)
	wantProblem(t, old.try(http.MethodPost, "/v1/claims", observation("s"), nil), http.StatusUnauthorized)

	moved := agent{httpapi.Client{Base: l.Nodes[2].API, Token: keyOf(t, l.NodeDir(2), old.name).Token}, t, old.name}
	eventually(t, "the new token", func() bool { return moved.try(http.MethodGet, "/v1/status", nil, nil).Code == http.StatusOK })
	second := moved.publish(observation("s"))
	merge := moved.publish(derivation("summary", first.ID, second.ID))
	l.AwaitAgreed(l.All()...)
	same(t, "counts", []int{a.count(first.ID), a.count(merge.ID), a.finding(first.Finding).Count}, []int{1, 1, 1})
	same(t, "relation", get[httpapi.Comparison](a, "/v1/compare?a="+first.ID+"&b="+second.ID).Relation, "same_origin")
	same(t, "its claims", len(a.claimIDs("agent", old.name)), 3)

	// Revoking its old node leaves the new enrolment, and so the origin.
	administer(l, "revoke", "node", l.Nodes[1].Name)
	same(t, "counts without the old node", []int{a.count(first.ID), a.count(merge.ID), a.finding(first.Finding).Count}, []int{0, 1, 1})
	same(t, "the witness", a.finding(first.Finding).Witnesses, []httpapi.Witness{{Origin: old.name, ID: second.ID}})
	l.Revoke(old.name, 0)
	same(t, "counts without the name", []int{a.count(first.ID), a.count(second.ID), a.count(merge.ID)}, []int{0, 0, 0})
}

func TestTheRosterChanges(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	seen := agentOf(t, l, 1, 0).publish(observation("s"))
	agentOf(t, l, 2, 0).publish(observation("s"))
	roster := func(n int) func(httpapi.Status) bool {
		return func(s httpapi.Status) bool { return s.Roster == n && s.Connected == n }
	}

	port := lab.FreePorts(t, 2)
	administer(l, "enrol", "node", "later", "--peer", fmt.Sprint("127.1.1.1:", port+1), "--agents", "newcomer")
	same(t, "the roster before it has an address", l.Status(0).Roster, 3)
	later := l.Add(httpapi.Node{Name: "later", Dir: "nodes/later", API: fmt.Sprint("http://127.0.0.1:", port),
		Agents: []httpapi.Agent{{Name: "newcomer", Token: keyOf(t, filepath.Join(l.Dir, "nodes/later"), "newcomer").Token}}})
	l.Start(later)
	newcomer := agentOf(t, l, later, 0)
	same(t, "its first answer", newcomer.awaitAnswer("/v1/claims/"+seen.ID, nil).Code, http.StatusOK)
	l.Await("four", roster(4), l.All()...)
	newcomer.publish(observation("s"))
	l.AwaitAgreed(l.All()...)
	same(t, "count", a.finding(seen.Finding).Count, 3)

	administer(l, "retire", l.Nodes[1].Name)
	l.Stop(1)
	same(t, "count with a node retired", a.finding(seen.Finding).Count, 3)
	administer(l, "revoke", "node", l.Nodes[2].Name)
	same(t, "count with a node revoked", a.finding(seen.Finding).Count, 2)
	l.Await("two", roster(2), 0, later)

	// The revoked node may not have been told. It must get nothing more, even on a new connection.
	l.Stop(2)
	secret := a.publish(observation("after the revocation"))
	l.Start(2)
	l.Await("listening", func(s httpapi.Status) bool { return listening(s) || s.State[:3] == "403" }, 2)
	time.Sleep(5 * time.Second)
	l.Stop(2)
	for _, name := range storeFiles(t, l.DataDir(2)) {
		same(t, name+" has a later claim", fileHas(t, filepath.Join(l.DataDir(2), name), secret.Subject), false)
	}

	l.Kill(0, later) // two of two is now a majority
	l.Start(0, later)
	l.AwaitAgreed(0, later)
}
