package web_test

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/mesh/health"
)

func TestTheNodesViewShowsTheUnwellFirst(t *testing.T) {
	n := startNode(t)
	n.lab.AddNode("n0043", "127.0.0.1:2")
	_, err := n.registry.Add(n.lab.Records()...)
	check(t, err)
	b := signedIn(t, n)
	b.click("#nodes")
	b.await("#unwell", "Unwell: 2 of 2 nodes")
	b.await(".nodes tr:first-child", "n0043")
	b.await(".nodes tr:first-child", "silent")
	b.await(".nodes tr:last-child", "slow: disk")
	b.await(".nodes tr:last-child", "Its <b>clock</b> is wrong.")
}

func TestThePageCallsEveryNodeWellOnlyIfNothingSaysOtherwise(t *testing.T) {
	n := startNode(t)
	proxy, p := behindPath(n)
	well := health.Node{State: health.OK, Seen: true}
	warned := health.Node{State: health.OK, Seen: true, Warnings: []string{"its disk is nearly full"}}
	n.peers.own.Store(&well)
	b := signedIn(t, proxy)
	b.click("#nodes")
	for _, trouble := range []struct {
		set            func(on bool)
		selector, text string
	}{
		{p.down.Store, "#unreachable", ""},
		{p.warned.Store, "#warning-0", "clock"},
		{func(on bool) { n.peers.set(true, map[bool]int{true: 799, false: 800}[on]) }, "#partial", "799 of 800"},
		{func(on bool) { n.peers.own.Store(map[bool]*health.Node{true: &warned, false: &well}[on]) }, ".nodes", "nearly full"},
	} {
		b.await("#unwell", "Every node is well")
		trouble.set(true)
		b.await(trouble.selector, trouble.text)
		if said := b.texts("#unwell")[0]; strings.Contains(said, "is well") {
			t.Errorf("beside %s, the page says %q", trouble.selector, said)
		}
		trouble.set(false)
	}
}
