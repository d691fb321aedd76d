//go:build linux

package test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// fullSinceItsBackup is a lab with 20 young claims, which the folder has, and old ones that have filled every disk since.
func fullSinceItsBackup(t *testing.T, nodes int) (l *lab.Lab, folder string, claims int) {
	l = lab.New(t, lab.Plan{Nodes: nodes})
	for node := range l.Nodes {
		l.SmallDisk(node, 32<<20)
	}
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	folder, claims = filepath.Join(l.Dir, "backups"), 20
	agentOf(t, l, 0, 0).observeMany("young", claims)
	awaitWhole(l)
	l.MustRun(l.Nodes[0].As(0), "backup", folder)
	for before := 0; claims > before; time.Sleep(coverageExpires) { // packing frees some room in each rest
		before = claims
		for node := range l.Nodes {
			for a := agentOf(t, l, node, 0); ; claims++ {
				request := dated(observation(fmt.Sprint("large ", claims)), 48*time.Hour)
				request.Body = largeBody()
				if reply := a.try(http.MethodPost, "/v1/claims", request, nil); reply.Code/100 != 2 {
					wantProblem(t, reply, http.StatusInsufficientStorage)
					break
				}
			}
		}
	}
	awaitClaims(l, claims)
	awaitFull(agentOf(t, l, 0, 0), nodes)
	return l, folder, claims
}

// Full disks imply --now, which once skipped the wait for backups too. So a policy dropped claims that no folder had.
func TestFullDisksSkipTheGraceButNoBackup(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, row := range map[string]struct {
		nodes   int
		freedBy string
	}{"one node": {1, "a backup"}, "three nodes": {3, "a backup"}, "the operator's word": {1, "--now"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l, folder, claims := fullSinceItsBackup(t, row.nodes)
				l.Kill(l.All()...)
				l.Start(l.All()...)
				awaitClaims(l, claims)
				awaitFull(agentOf(t, l, 0, 0), row.nodes)
				retain(l, time.Hour, "--claims", "10")
				wantWaitForBackup(t, l, claims)
				if row.freedBy == "--now" {
					l.Administer(0, "retain", "--now")
				} else if said := l.MustRun(l.Nodes[0].As(0), "backup", folder); !strings.Contains(string(said), fmt.Sprint("has ", claims, " claims")) {
					t.Errorf("of %d claims: %s", claims, said)
				}
				awaitClaims(l, 20)
				awaitFull(agentOf(t, l, 0, 0), 0)
			})
		})
	}
}
