//go:build linux

package lab

import "fmt"

// Silence drops every packet to a node's present host, as if that machine were switched off, until the next Cut.
func (l *Lab) Silence(node int) { l.drop("ip daddr " + l.host(node)) }

// HideFromItself keeps a node from dialling its own address, as many a NAT does, until the next Cut.
func (l *Lab) HideFromItself(node int) {
	l.drop("ip saddr " + l.host(node) + " ip daddr " + l.host(node))
}

func (l *Lab) drop(match string) {
	l.t.Helper()
	mustBeIsolated(l.t)
	run(l.t, fmt.Sprintf(`add table ip gone
add chain ip gone arriving { type filter hook input priority 0; }
add rule ip gone arriving %s drop
`, match), "nft", "-f", "-")
}
