package main

import (
	"context"
	"crypto/sha256"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	tls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
)

const (
	topicName = "claims"
	// queueSize is raised in both variants: at the default of 32, bursts are dropped.
	queueSize = 8192
)

// gossipNode is a gossipsub peer over TCP and TLS, on loopback, with no
// discovery. The default variant has the library's mesh, ids and signatures.
// The lean one has a mesh of degree 3, 16-byte ids, and echomem's faster verifier.
type gossipNode struct {
	host  host.Host
	topic *pubsub.Topic
	keys  *keyring
	lean  bool
}

func startGossip(keys *keyring, store *sink, lean bool) (*gossipNode, error) {
	h, err := libp2p.New(
		libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()),
		libp2p.Security(tls.ID, tls.New), libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.Ping(false),
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.ConnectionManager(connmgr.NullConnMgr{}),
	)
	if err != nil {
		return nil, err
	}
	options := []pubsub.Option{pubsub.WithPeerOutboundQueueSize(queueSize), pubsub.WithValidateQueueSize(queueSize)}
	if lean {
		options = append(options, leanOptions()...)
	}
	router, err := pubsub.NewGossipSub(context.Background(), h, options...)
	if err != nil {
		return nil, err
	}
	if lean {
		validate := func(_ context.Context, _ peer.ID, m *pubsub.Message) bool { return keys.verify(m.Data) }
		if err := router.RegisterTopicValidator(topicName, validate, pubsub.WithValidatorInline(true)); err != nil {
			return nil, err
		}
	}
	topic, err := router.Join(topicName)
	if err != nil {
		return nil, err
	}
	subscription, err := topic.Subscribe(pubsub.WithBufferSize(queueSize))
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			m, err := subscription.Next(context.Background())
			if err != nil {
				return
			}
			store.store([]record{m.Data})
		}
	}()
	return &gossipNode{host: h, topic: topic, keys: keys, lean: lean}, nil
}

func leanOptions() []pubsub.Option {
	params := pubsub.DefaultGossipSubParams()
	params.D, params.Dlo, params.Dhi, params.Dscore, params.Dout, params.Dlazy = 3, 2, 4, 1, 0, 3
	return []pubsub.Option{
		pubsub.WithGossipSubParams(params),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(func(m *pb.Message) string {
			hash := sha256.Sum256(m.Data)
			return string(hash[:16])
		}),
	}
}

func (n *gossipNode) address() string {
	return n.host.Addrs()[0].String() + "/p2p/" + n.host.ID().String()
}

func (n *gossipNode) join(addresses []string) error {
	for _, address := range addresses {
		info, err := peer.AddrInfoFromString(address)
		if err != nil {
			return err
		}
		if err := n.host.Connect(context.Background(), *info); err != nil {
			return err
		}
	}
	return nil
}

func (n *gossipNode) publish(unsigned record) error {
	if n.lean {
		return n.topic.Publish(context.Background(), n.keys.sign(unsigned))
	}
	// The library signs and verifies the message, so the record's signature is blank.
	return n.topic.Publish(context.Background(), append(unsigned, make([]byte, signatureSize)...))
}
