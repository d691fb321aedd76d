package mesh

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/release"
)

// surveyTime is how long a peer has to say at which level it runs. One that is silent is refused when it first links.
const surveyTime = 5 * time.Second

// PeersBelowFloor names the peers that are running below release.Floor. It writes nothing, and sends no record.
// It asks only if this node has no record of that level. The peers may have one: this node may have been down for the finalize.
func PeersBelowFloor(ctx context.Context, registry *identity.Registry, self *identity.NodeKey) ([]string, error) {
	view := registry.View()
	if view.FinalizedLevel() >= release.Floor {
		return nil, nil
	}
	heard := identity.NewRegistry(registry.Authority())
	if _, err := heard.Add(view.Records()...); err != nil {
		return nil, err
	}
	secure, err := identity.NewTLS(heard, self)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	peers := view.Roster()
	hellos := make([]*wire.Hello, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		if peer.Name != self.Name() && peer.Level <= release.Floor {
			asking.Go(func() { hellos[i], _ = survey(ctx, secure.Client(peer.Name), peer.Address, heard) }) // most are stopped
		}
	}
	asking.Wait()
	if heard.View().FinalizedLevel() >= release.Floor {
		return nil, nil
	}
	var older []string
	for i, hello := range hellos {
		if hello != nil && links.IsBelowFloor(hello, heard.View()) {
			older = append(older, peers[i].Name)
		}
	}
	slices.Sort(older)
	return older, nil
}

// survey returns a peer's Hello, if it gave one, and adds its records to heard. It hangs up before the link would open.
func survey(ctx context.Context, config *tls.Config, address string, heard *identity.Registry) (hello *wire.Hello, err error) {
	conn, err := (&tls.Dialer{NetDialer: new(net.Dialer), Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	deadline, _ := ctx.Deadline()
	// With no digest of records in it, the Hello makes the peer expect a Summary.
	frames, _ := wire.Append(nil, &wire.Hello{
		Lowest: wire.LowestVersion, Highest: wire.HighestVersion, Release: release.Version(), Level: release.Level,
		Purpose: wire.Visit, Process: rand.Uint64()<<2 | 2,
	}, nil)
	frames, _ = wire.Append(frames, &wire.Summary{Buckets: heard.View().Summary()}, nil)
	if err = conn.SetDeadline(deadline); err == nil {
		_, err = conn.Write(frames)
	}
	for err == nil {
		var message wire.Message
		message, err = wire.Read(conn, func(size int) []byte { return make([]byte, size) })
		switch m := message.(type) {
		case *wire.Hello:
			hello = m
		case *wire.Records:
			if _, err = heard.Add(m.Records...); m.Last {
				return hello, err
			}
		}
	}
	return hello, err
}
