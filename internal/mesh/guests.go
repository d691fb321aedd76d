package mesh

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

// guestName, as the server's name in a handshake, says that a connection is for package guest, and is no link of the protocol.
const guestName = "guest"

// GuestDialer returns what opens such connections, for a node that listens on an address. It needs no store, and works until ctx ends.
func GuestDialer(ctx context.Context, registry *identity.Registry, self *identity.NodeKey, listen string) (func(context.Context, identity.Node) (net.Conn, error), error) {
	identities, err := identity.NewTLS(registry, self)
	host, _, _ := net.SplitHostPort(listen) // the listener reports a bad one
	dialer := newDialer(ctx, net.ParseIP(host))
	return func(ctx context.Context, peer identity.Node) (net.Conn, error) {
		tcp, err := dialer.dial(ctx, peer.Address)
		if err != nil {
			return nil, err
		}
		config := identities.Client(peer.Name)
		config.ServerName = guestName
		secure := tls.Client(tcp, config)
		return secure, handshake(ctx, secure)
	}, err
}

// MayStandIn reports whether this node has been in sync, since a guest started, with as much of the lab as that one must be before it answers.
func (m *Mesh) MayStandIn(guest identity.Node, started time.Time, keptDisk bool) (may bool) {
	age := time.Since(started) // first, so that a delay makes the start seem later
	m.input(func(now time.Duration) { may = m.machine.WouldAdmit(now, max(1, now-age), guest, keptDisk) })
	return may
}

// SyncedWith reports whether this node holds all that another did at a moment.
func (m *Mesh) SyncedWith(node string, moment time.Time) (synced bool) {
	peer, _ := m.registry.View().Node(node)
	age := time.Since(moment)
	m.input(func(now time.Duration) { synced = m.machine.SyncedAt(peer) >= max(1, now-age) })
	return synced
}
