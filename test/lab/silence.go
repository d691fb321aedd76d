//go:build linux

package lab

import (
	"fmt"
	"net"
)

// Silence drops every packet to the host of a peer address, as if its machine were switched off, until the next Cut.
func (l *Lab) Silence(peer string) {
	l.t.Helper()
	mustBeIsolated(l.t)
	host, _, err := net.SplitHostPort(peer)
	l.must(err)
	run(l.t, fmt.Sprintf(`add table ip gone
add chain ip gone arriving { type filter hook input priority 0; }
add rule ip gone arriving ip daddr %s drop
`, host), "nft", "-f", "-")
}
