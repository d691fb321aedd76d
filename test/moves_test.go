//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// readdress gives a stopped node another peer address.
func readdress(t *testing.T, l *lab.Lab, node int, peer string) {
	path := filepath.Join(l.NodeDir(node), "settings.toml")
	settings, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(strings.Replace(string(settings), l.Nodes[node].Peer, peer, 1)), 0o600))
	l.Nodes[node].Peer = peer
}

// Each node crashes twice. Its second process reaches no peer, so the third must know that both have ended.
func TestNodesThatCrashAndComeBackElsewhereAreCovered(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		awaitWhole(l)
		run := record(t, l)
		for _, node := range l.All() {
			for move := range 2 {
				l.Kill(node)
				l.Silence(node)
				readdress(t, l, node, fmt.Sprintf("127.2.%d.%d:7401", move, 1+node))
				if move == 0 {
					l.Silence(node)
				}
				l.Start(node)
				l.Await("serving", func(s httpapi.Status) bool { return s.Roster == 3 }, node)
			}
			l.Await("covering all", func(s httpapi.Status) bool { return s.Connected == 3 }, l.All()...)
		}
		run.check()
	})
}

// The folder is a copy, so its lock proves nothing, but the old address has gone to another node.
func TestAnotherNodeAtTheOldAddressRulesOutTheLastProcess(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		awaitWhole(l)
		l.Kill(0)
		l.Stop(1)
		moved := clone(t, l, 0, true)
		readdress(t, l, 1, l.Nodes[0].Peer)
		l.Start(1)
		l.AwaitReady(1)
		l.Start(moved)
		l.Await("the whole lab", func(s httpapi.Status) bool { return s.Connected == 4 }, moved, 2)
	})
}

// Nor does the lock prove anything here, as after a reboot. The peers' calls show where the address leads.
func TestANodeThatCannotDialItselfIsCoveredAtItsOldAddress(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		awaitWhole(l)
		for _, node := range l.All() {
			l.Kill(node)
			l.HideFromItself(node)
			must(t, os.CopyFS(l.NodeDir(node)+"-copy", os.DirFS(l.NodeDir(node))))
			l.Nodes[node].Dir += "-copy"
			l.Start(node)
			awaitWhole(l)
		}
	})
}

// The folder is on the same mounting as before, and is no fresh copy. But the process that it remembers is not its own last one.
func TestAnUpgradeDoesNotRuleOutTheOriginalOfACopy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4, Binary: lab.ReleasedBinary(t)})
		awaitWhole(l)
		copied := cloneRunning(t, l, 0, true)
		l.Split(0)
		alone := agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("libfoo"))
		l.Start(copied)
		l.AwaitReady(copied)
		l.Kill(copied)
		l.Binary = lab.Binary(t)
		l.Start(copied)
		l.AwaitReady(copied)
		time.Sleep(coverageExpires)
		reply := agentOf(t, l, copied, 0).call(http.StatusNotFound, http.MethodGet, "/v1/claims/"+alone.ID, nil, nil)
		same(t, "what the 404 covers", reply.Header.Get("Echomem-Connected"), "3/4")
	})
}
