package api

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/tools/importer"
)

type refillingMesh struct {
	*fakeMesh
	refilled atomic.Bool
}

func (m *refillingMesh) Status() mesh.Status {
	status := m.fakeMesh.Status()
	status.Doubted = !m.refilled.Load()
	return status
}

func TestAFileWaitsForTheNodesRefillUnlessItIsSaidToBeNew(t *testing.T) {
	n := newTestNode(t)
	regressed := n.publish(n.ann, observe("regressed", "v"))
	old := writeLines(t, time.Now().Add(-time.Minute), toJSON(observe("fixed", "v")), toJSON(client.Request{Kind: client.Resolve, Parents: []string{regressed.ID}}))
	n.importFile(old)
	fixed := n.publish(n.bob, observe("fixed", "v"))
	n.publish(n.bob, client.Request{Kind: client.Resolve, Parents: []string{fixed.ID}})
	n.publish(n.bob, observe("regressed", "v"))

	wiped := n.restartOn(disktest.New())
	peers, waits := &refillingMesh{fakeMesh: wiped.mesh}, 0
	wiped.server.Mesh = peers
	im := importer.Import{OnRefusal: func(r importer.Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}, OnWait: func(string) {
		waits++
		wiped.importText(strings.Join(n.exportLines(), "\n"))
		peers.refilled.Store(true)
	}}
	take := func(path string) {
		file := must(os.Open(path))
		defer func() { _ = file.Close() }()
		equal(t, "the import's error", im.Publish(t.Context(), wiped.ann, must(importer.Open(path, file, importer.Options{Author: importer.Mine}))), nil)
	}
	im.New = true
	take(writeLines(t, time.Now(), toJSON(observe("new", "v"))))
	equal(t, "the waits for a new file", waits, 0)
	im.New = false
	take(old)
	equal(t, "the waits for an old one", waits, 1)
	equal(t, "the fixed bug's open count", must(wiped.ann.Finding(t.Context(), fixed.Finding)).OpenCount, 0)
	equal(t, "the regression's", must(wiped.ann.Finding(t.Context(), regressed.Finding)).OpenCount, 1)
}

func TestAnOldLogWaitsForARefillThatMayBringAFarHorizon(t *testing.T) {
	n := newTestNode(t)
	peers := &refillingMesh{fakeMesh: n.mesh}
	n.server.Mesh = peers
	waits := func(changed time.Time) (waits int) {
		peers.refilled.Store(false)
		im := importer.Import{OnRefusal: func(r importer.Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}, OnWait: func(string) {
			waits++
			peers.refilled.Store(true)
		}}
		file := must(os.Open(writeLines(t, changed, "==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0", "#0 0x51 in main a.c:3\n")))
		defer func() { _ = file.Close() }()
		equal(t, "the import's error", im.Publish(t.Context(), n.ann, must(importer.Open("log", file, importer.Options{Author: importer.Mine, Project: "p"}))), nil)
		return waits
	}
	equal(t, "the waits with no total", waits(lastWeek), 0)
	must(n.server.Registry.Add(n.lab.Retain(identity.Retention{Claims: 4, Step: time.Hour, Bound: identity.Bound{Total: 12, Witnesses: 3}})))
	equal(t, "the waits for an old log", waits(lastWeek), 1)
	equal(t, "the waits for one from after the node's start", waits(time.Now().Add(time.Minute)), 0)
}
