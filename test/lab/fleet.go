//go:build linux

package lab

import (
	"fmt"
	"net"
	"os"
	"slices"
)

// EnrolEphemeral is Enrol for slots, whose bundles it keeps for Install.
func (l *Lab) EnrolEphemeral(n int) []int {
	l.t.Helper()
	slots := l.Enrol(n, "--ephemeral")
	for _, slot := range slots {
		l.must(os.Rename(l.NodeDir(slot), l.bundle(slot)))
		l.Ephemeral = append(l.Ephemeral, l.Nodes[slot].Name)
	}
	return slots
}

func (l *Lab) bundle(slot int) string { return l.NodeDir(slot) + ".bundle" }

// Install starts the given machine of a slot, which has an address of its own and nothing but the bundle.
func (l *Lab) Install(slot, machine int) {
	l.t.Helper()
	l.must(os.RemoveAll(l.NodeDir(slot)))
	l.must(os.CopyFS(l.NodeDir(slot), os.DirFS(l.bundle(slot))))
	_, port, err := net.SplitHostPort(l.Nodes[slot].Peer)
	l.must(err)
	host, serve := fmt.Sprintf("127.%d.%d.%d", 10+machine, slot/250, 1+slot%250), l.Serve
	l.Nodes[slot].Peer, l.Serve = net.JoinHostPort(host, port), append(slices.Clip(serve), "--peer", host)
	l.Start(slot)
	l.Serve = serve
}

// Vanish takes machines away with their disks. Nothing closes their connections, or answers at their addresses.
func (l *Lab) Vanish(nodes ...int) {
	l.t.Helper()
	mustBeIsolated(l.t)
	rules := `add table ip vanished
add set ip vanished hosts { type ipv4_addr; }
add chain ip vanished arriving { type filter hook input priority 0; }
flush chain ip vanished arriving
add rule ip vanished arriving ip saddr @hosts drop
add rule ip vanished arriving ip daddr @hosts drop
`
	for _, node := range nodes {
		rules += fmt.Sprintf("add element ip vanished hosts { %s }\n", l.host(node))
	}
	run(l.t, rules, "nft", "-f", "-")
	l.Kill(nodes...)
	for _, node := range nodes {
		l.Wipe(node)
	}
}
